# An old etcd deleted a restored file

- **Found by** an independent tester of tombstones, a model.
- **Symptom.** A file was in the trash when one server of three stopped and etcd was copied. It was then restored. Later the old etcd
  started beside only that server. When the others returned, `seamfs recover` took their backup, in which the file has its name, and
  still deleted the file (P9).
- **Cause.** After 10 s a store serves any server that does not contradict it. It expired the file, the server saved the tombstone,
  and a recovery keeps the tombstones of every disk.
- **Fix.** The leader neither purges the trash nor deletes orphans while most servers are silent.
- **Rejected.** Ignoring the tombstones of that history: the disk has erased the file, and its groups' versions do not show that.
- **Test.** `ProtectionTest.RestoredFileSurvivesItsExpiryInAnOldStore`.
- **Limit.** Half of the servers with old or empty disks still let the file expire.
