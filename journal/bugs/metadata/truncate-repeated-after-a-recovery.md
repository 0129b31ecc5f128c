# A recovery applied a finished truncate again

- **Found by** a sweep of the simulator: seed 50008568 with `--mode beyond`, at commit 9edc1f7.
- **Symptom.** A write that was saved after a truncate was gone after `recover --accept-loss`, and the file had the truncate's size.
- **Cause.** etcd was rolled back to a revision in which the truncation was `APPLYING`, and the cluster served from it while the write's
  servers were down. That cold start skipped their revisions, so its map had a higher revision than any disk had seen. The recovery
  took the map for current and resumed the truncation.
- **Fix.** If a disk has seen a skipped revision after a truncation's start, the recovery resumes that truncation only if a group
  shows that it has not applied it.
- **Test.** `DivergedHistoryTest.TruncationThatFinishedInALostHistoryIsNotRepeated`, which failed without the fix.
- **Cost.** Such a truncation has the [limits of one in an outdated map](truncation-partly-applied-after-recovery.md).
