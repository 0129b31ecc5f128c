# A hung read went unnoticed while other reads completed

- **Found by** an independent tester of the disks, a model.
- **Symptom.** The read of one sector blocked on a primary while another client read that disk. `pread` was still blocked after 45 s,
  and status said Healthy. Without the other client, a replica served it after 5 s.
- **Cause.** The readers of extents and of the index restarted their stall time at every completion.
- **Fix.** Both use `PendingReads`, which restarts it only when the oldest read completes.
- **Rejected.** The age of the oldest read: on a slow disk with 32 large reads in its queue, each is old although none hangs.
- **Test.** `LogStoreFaultTest.ReportsAHungSegmentReadWhileOthersComplete` and `ReportsAHungIndexReadWhileOthersComplete`, which
  both failed without the fix.
- **Cost.** A disk on which later reads overtake one read for 5 s now leaves its groups until that read completes.
- **Limit.** While writes complete, a read still gets 60 s.
