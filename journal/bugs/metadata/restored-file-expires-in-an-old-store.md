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

## Half of the servers still let the file expire

- **Found by** a review by a model.
- **Cause.** A majority is the wrong quorum: a change is on two servers (M7).
- **Fix.** After a cold start, the head lists the servers whose revisions have not been compared. Nothing expires or gets a tombstone while two are left, or one beside a server with a replaced disk.
  Status names them and `remove-server`.
- **Rejected.** Checking in each term: after the loss of two servers or a rack, every failover would stop the freeing of space.
- **Tests.** `TrashProofTest.RestoredFileSurvivesAnOldStoreWithHalfOfTheServers`, `RemovalOfASilentServerResumesTheExpiry`.
- **Cost.** With two dead servers and a restart of all managers, deletions free no space until an operator acts.
- **Limit.** An old store cannot wait for servers that it does not know, or that it has as removed.
