# Two managers on each other's etcd directories have no stable leader

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Two managers started on each other's etcd directories. Under load, the leader changed every 1.6 s for over 100 s. No log
  named the directories, and status suggested `recover`. An idle cluster recovered in 35 s.
- **Probable cause,** not traced. `EtcdDirectory` records a directory's inode number and creation time, which a rename keeps, and no member
  index. Each etcd member therefore starts with the other's ID at its own address.
- **State.** Open, with no attempt.
- **Test.** `DirectoryOfAnotherMemberIsDetected` is expected to fail. It shows that the exchange is undetected. The leader changes need
  real etcd processes and real time, and have no test.
