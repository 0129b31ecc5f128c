# A move deleted a replica without comparing it

- **Found by** a review by a model, and shown by a tester (a model).
- **Symptom.** Two replicas lacked a record without a checksum error, and no scrub had run. The third was moved or replaced, and deleted its copy. The record read as zeros under a healthy status.
- **Cause.** D8 proved that the primary's bytes were intact, but not that it had those of the surplus copy. `drain --wait` also ended before any of that proof, so the operator erased the disk.
- **Fix.** `SurplusComparer` sends the copy's byte ranges to the primary, in pages of at most 128 chunks and 4,096 extents. The reply names the absent ones, with the file's truncates and the group's history.
  If those do not explain one, the target is retained, and the existing resync and scrub restore the bytes or make them fail with `EIO`.
  It is released only after that resync. A new primary repeats the comparison and the verification. A drain ends when the disk stores no group.
- **Rejected.**
  - A resync of every surplus copy: a returned server would receive all newer data only to delete it.
  - A scrub before a member leaves: it cannot cover a replaced server, and locates every stripe.
  - Digests: a surplus copy is behind whenever the group is written, so each would differ.
  - Retaining the copy if the explaining truncate or epoch may have been evicted. The resync would then make holes of intact files unreadable, after no fault but a long absence.
- **Tests.** `LastIntactCopyTest`: `SurplusCopyRestoresBytesThatNoScrubHasFoundMissing` (formerly an expected failure), `DrainEndsOnlyWhenItsUniqueBytesAreRestored`
  and `CopyWithUniqueBytesIsRetainedUntilItsResyncEnds`, with the rules `D8.compare`, `D8.drain` and `D8.resync`. Three `…Explains…` tests show that ordinary absences cause no resync.
- **Cost.** Each move reads the group's index once more on both disks, and transfers no file bytes. `drain --wait` also waits for that and for the primary's verification.
- **Limits.** Bytes that an evicted truncate or epoch may explain are deleted. Only the presence of bytes is compared, as in a resync. **Open:** a drained disk that is down is not compared, and `drain --wait` exits with 0.
  A tester (a model) showed that with real processes in 2 of 2 runs. `DrainOfACrashedServerDoesNotEndBeforeItsComparison` is its expected failure. No fix was tried: the drain of a dead server must still be able to end.
