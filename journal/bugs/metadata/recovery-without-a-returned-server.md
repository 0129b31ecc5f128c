# A recovery without two servers served old bytes

- **Found by** the simulator, as a second recovery that needed `--accept-loss`, and then forced on real processes by an independent
  tester, a model.
- **Symptom.** Server 1 of four was down and had been replaced. Servers 2 and 3 stopped, server 1 returned, and a write was saved on
  0 and 1. Then etcd was lost, and only 2 and 3 started. `seamfs recover` succeeded without `--accept-loss`, and the file had its
  older bytes and size (P9).
- **Cause.** The recovery counted only the missing members of the in-sync sets in the newest map that it had. That map was older than
  the return of server 1.
- **Fix.** Once an in-sync member is missing, every missing disk that is not removed counts. Failed disks alone still need no
  `--accept-loss`: without a missing member, no group can have continued unseen.
- **Test.** `MetadataRecoveryTest.MissingDiskThatMayHaveRejoinedItsGroupsIsNamed`.
- **Limit.** A server that no present map lists cannot be counted, so [one missing server now suffices](recovery-without-an-unknown-server.md).
- **Cost.** A recovery with one missing server needs `--accept-loss` if another server has a failed disk that was never removed.
