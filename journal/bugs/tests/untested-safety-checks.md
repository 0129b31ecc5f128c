# Six safety checks had no test

- **Found by** an independent tester of data integrity, a model.
- **Symptom.** All tests passed with the checks below deleted. Two parts of the simulator had also become weaker after failures.
- **Cause.** Random faults rarely reach these checks, and no scenario forced them.
- **Fix.** Each check is a rule whose test also runs without it, and then expects the wrong result. `DiskSwapper` changes any number
  of servers, and `EIO` is excused only once it has changed more than parity replaces.
  `disk_destruction.cc` counts fragments on old images as present, and requires the status to report a loss.

| Check | Rule | Test |
|---|---|---|
| Only durable fragments are listed | `S4.durable` | `CopyThatIsNotDurableIsNotListed` |
| A task does not use a later epoch's cleaner session | `S1.epoch` | `TaskOfAnEarlierEpochHasNoCleanerSession` |
| A search considers lost references | `S5.search` | `KeepsStripeWithoutManifestThatAbsentDiskMayReferTo` |
| A group refuses a close of another epoch | `S5.group_epoch` | `PrimaryRefusesCloseFromAnotherGroupEpoch` |
| A rewrite waits for an absent disk | `S6.absent_disk` | `RewriteDoesNotSupersedeTheNewestDisk` |
| Decoded bytes are verified | `S3.decoded` | `BytesDecodedFromWrongParityAreNotReturned` |
