# A disk that hung in a RocksDB flush stopped the other disks

- **Found by** an independent tester of the disks, a model.
- **Symptom.** One of a server's two disks was frozen while RocksDB wrote a table file. The other disk made no further checkpoint,
  and was reported as failed within 40 s.
- **Cause.** All databases of a process share RocksDB's thread pools, which had one thread for flushes and one for compactions.
- **Fix.** Each pool has a thread for each database. A database runs at most one flush and one compaction at a time.
- **Test.** `IndexDatabaseTest.CommitsWhileTheFlushOfAnotherDatabaseHangs`, which failed without the fix.
- **Cost.** Two threads for each disk. The disks of a server now compact their indexes concurrently.
