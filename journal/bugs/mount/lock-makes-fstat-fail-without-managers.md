# A lock makes `fstat` of a truncated file fail without managers

- **Found by** an independent tester of the [longer timeout after a lock](stale-link-count-after-a-lock.md), a model.
- **Symptom.** Another node has truncated an open file, and the managers are paused. `fstat` or `SEEK_END` on a mount failed with
  `ESTALE` in 8 of 8 runs if another thread locked another file at the same time.
- **Cause.** The mount lowers the kernel's size with lookups of its own, and gives up after 2 s. After a lock, each of them waited
  2 s for the inode.
- **Fix.** Only a query of attributes uses the longer timeout. `get_inode` waits 250 ms, as before.
- **Test.** `AttributeTest.LockDoesNotExtendTheTimeoutOfGetInode` fails without the fix.
- **Cost.** None.
