# Complete sets listed their fragments without pause

- **Found by** a profile of a server during a paced survey on 44 machines.
- **Symptom.** Without a repair, SeamFS took 22% of a server's four cores instead of 9 to 10%. The sets listed up to 22 pages a second. The deletion of duplicates fell behind.
- **Cause.** An idle pass deletes duplicates, and routinely fails because a completion has deleted one first. Any failure repeated the pass within 5 s. The interval between passes also ignored that a disk is in 16 sets. Completions had the pacer's minimum of 1 or 2 tasks for each set.
- **Fix.** The sets of a disk share one page in 2 s, also for such a repetition. Completions get 8 tasks for each member. [The measurements](../../decisions/repair-beside-paced-writers.md).
- **Cost.** With overlapping sets, the pass that finds rows which an index has lost runs up to 16 times less often, and still at least once an hour.
- **Tests.** `RepairScanTest.CompleteSetsOfAMemberListAPageEveryTwoSecondsInAll`, `UnevenFleetTest.SlowDeletionsOfDuplicatesDelayNoCompletion`.
