# The 17th recovery forgot a gap

- **Found by** a review by a model, and shown by a tester (a model).
- **Symptom.** Two disks were rolled back by one saved overwrite and restarted 22 times. The third disk returned, and was resynced to the older bytes under a healthy status.
- **Cause.** The list of gaps dropped its oldest entry at 16.
- **Fix.** Only a gap whose missing disks have all returned is dropped. `accept-loss` used to erase those disks from the gap. It now moves them to `abandoned_disks`, which retain the gap but no stripes.
  After the group's next write their IDs become 0, so that they never block a rewrite again.
- **Rejected.** Merging the oldest gaps: a disk that was merely absent between them would stop its group.
- **Test.** `MissingDiskTest.DiskThatReturnsAfterManyRecoveriesStopsTheGroup`, with the rule `R7.missing_disk`, and `HistoryGapTest`.
- **Cost.** A group keeps one gap for each disk that was missing at one of its restarts and never returned.
- **Later.** An [old image of the disk](old-image-counts-as-the-missing-disk.md) still counted as its return.
