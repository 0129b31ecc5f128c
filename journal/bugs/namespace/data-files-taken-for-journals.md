# Data files were taken for journals, and journals for data files

- **Found by** an independent tester, a model, from reading the code and then on real processes, before the release.
- **Symptoms.** A process that had `line` open could delete its `line.sgy`, `line-2.sgy` or `line.bak` from a protected directory, which 0.3.0 refused.
  If it had `line` open for writing, the directory's restore omitted them too. Conversely, if SQLite committed after a `fork`, or after the process had opened 300 other files,
  a restore brought back the journal and undid the commit. In a protected directory that commit failed.
- **Cause.** A file was [auxiliary](../../decisions/restore-one-state.md) whenever its name extended that of an open file. A removal lists only the last 256 files that its process has opened itself.
- **Fix.** The name must also have the suffix of a journal or lock file. A file named `-journal`, `-wal` or `-shm` after an existing regular file records its creator, whose deletion needs no open file.
- **Options.** A size limit would not separate them, as a journal can be as large as its database. Counting the handles of all processes of the node covers `fork`, but would
  omit a crashed writer's journal after `rm -r` whenever another process has the database open.
- **Limits.** A journal with an unknown suffix is an ordinary file. So is a crashed writer's journal that is rolled back through an unlisted descriptor, and one that 0.3.0 deleted.
- **Tests.** `test_creator_cannot_delete_data_beside_an_open_file`, `test_files_beside_an_open_file_are_restored` and `test_journal_is_recognized_without_a_reported_handle`.
  `test_journal_of_a_crashed_writer_is_restored` checks the opposite error.
- **Cost.** A journal's inode has two more fields, and its deletion reads the database's entry. Other deletions no longer read the inodes of open files. None of this was timed.
