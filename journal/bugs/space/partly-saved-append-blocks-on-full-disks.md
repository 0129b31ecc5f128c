# A partly saved append blocks on full disks

- **Found by** an independent tester of [the fix that causes it](../mount/retried-append-stored-twice.md), a model.
- **Symptom.** An append that exceeds the free space waits until space is freed. It used to fail with `ENOSPC`. So does an append on a mount
  if another program fills the servers' file system. A truncate of the file on that mount then waits too, even after the appender
  has been killed, although truncates must work on full disks.
- **Cause.** `OpenFile::resolve_refused_append` waits for the rest without a timeout. `RequestTable` makes a change wait for the
  abandoned changes of its inode, and nothing ends the abandoned append.
- **Possible fix.** Let an abandoned append return once its rest is queued. Failing every such append would again let a retry repeat the record.
- **Test.** `RefusedFlushTest.PartlySavedAppendReturnsWhileTheDisksStayFull` is expected to fail. The blocked truncate has no test.

Ended in 0.4.0: an append [obtains its whole space first](../../decisions/space-ledger.md#appends). The wait remains only where a member loses that grant.
