# One unreadable sector prevented every start

- **Found by** an independent tester of the disks, a model.
- **Symptom.** A server with one sector that returns `EIO` in a spare segment exited at every start. Random bytes there were harmless.
- **Cause.** Replay read each segment after the checkpoint whole, and any read error failed the store.
- **Fix.** Replay halves a failed read down to single blocks, and parses unreadable ones as zeros. If the first frame that it cannot
  apply may lie in such a block, it reports a loss, because that frame may have been durable. Beyond 32 blocks the store fails as
  before, so that a disk which is absent for a moment keeps its identity and its log.
- **Rejected.** Zeros alone: an unreadable last frame would pass for a torn write, and the disk would stay a witness without it.
- **Failed attempt.** A limit of 256 blocks: a wholly failed disk then kept its server from registering for so long that the other
  disks were marked down (`TargetTest.ServerStartsWithoutDiskThatFailsToOpen`).
- **Test.** `LogStoreFaultTest.StartsWithoutLossIfUnreadableSectorsHoldNoFrameMetadata` and three `ReportsLossIf` cases, which all
  failed without the fix. `KeepsItsIdentityIfAWholeSegmentIsUnreadable` checks the limit.
- **Cost.** 26 more reads for a bad block in a segment of 32 MiB, half of which fail.
