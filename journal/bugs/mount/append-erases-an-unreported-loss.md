# An append erased an unreported loss

- **Found by** an independent reviewer of [the previous fix](../sessions/lost-bytes-of-a-closed-file.md), a model. No release has the bug.
- **Symptom.** A closed file lost its last record with the session. After `tee -a` or the writer's own append, every `fsync`
  succeeded, and no call had reported the loss.
- **Cause.** The loss lowered the size, so the append got the lost record's offset and counted as its repair. So did a write
  after `lseek(SEEK_END)`.
- **Fix.** An append repairs nothing. Another write repairs only after the first report, and its process always gets a report.
- **Rejected.** Counting only the writes of a process that has had its own report: a repair job that exits on `EIO` would fail on every run.
- **Test.** `RefusedFlushTest.AppendOverTheLostRangeKeepsTheLoss`, `RewriteBeforeTheFirstReportKeepsTheLoss` and
  `RewriteAfterAnotherProcessesReportFailsOnceAndEndsTheLoss`, which failed without the fix.
- **Cost.** A new process that repairs the file gets `EIO` although its bytes are saved. Its next run succeeds, or the one after
  that if it had the first report.
- **Later.** The first writer [keeps its report](../sessions/overwrite-erases-the-writers-loss-report.md) after another program's overwrite.
