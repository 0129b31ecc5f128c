# Two managers on each other's etcd directories have no stable leader

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Two managers started on each other's etcd directories. Under load, the leader changed every 1.6 s for over 100 s. No log
  named the directories, and status suggested `recover`. An idle cluster recovered in 35 s.
- **Probable cause,** not traced. `EtcdDirectory` records a directory's inode number and creation time, which a rename keeps, and no member
  index. Each etcd member therefore starts with the other's ID at its own address.
- **Fix.** The file `identity` also has the member index. A manager starts no member on another's directory, and its log names the directory.
- **Tests.** `DirectoryOfAnotherMemberIsDetected` and `test_exchanged_etcd_directories_are_refused`.
- **Cost.** Such a member no longer rejoins by itself while the other two serve.
- **Limit.** A directory of 0.2.0 gets its index only when its member next serves.
