# An old image of a missing disk counted as its return

- **Found by** a tester (a model), whose script is lost. A model confirmed it from the code and in the simulator.
- **Symptom.** A group recovered on two old disks, without the one that had its last write. That server then started on a snapshot of its disk.
  The group deleted the stripe to which only the original refers. After 16 more recoveries it also forgot the gap, and the original was resynced to older bytes.
- **Cause.** Any report under the disk's ID removed it from the gap. "Has no commit inside the gap" was taken for "is the disk that was missing".
- **Fix.** A gap records a version that each member had durably. A copy below it puts the disk into `outdated_disks`, and no report removes it then, as if it had been replaced by a blank one.
  The primary resyncs such a copy only after that is in the map, or in the gap that it is about to request. `accept-loss` records the old images that it sees.
- **Rejected.** A new ID for an old image: R6 lets provably old copies of the right disks stand in for a witness.
- **Tests.** `OldImageTest`, with the rule `R7.old_image`, and `HistoryGapTest`.
- **Cost.** After a restart of a group with one old disk, unreferenced stripes stay until `accept-loss`, as with an empty disk. Status says so. The resync can start one report later.
- **Limits.** An image that has every mutation known to be on all members cannot be told from the disk. Nor is one recorded that attaches while the primary's first in-sync request is in flight, and is resynced before its next report.
