# A slow writer was named late

- **Found by** an independent tester, a model, with `survey watch`.
- **Symptom.** Beside dead writers, a writer at a tenth of the others' rate was not `behind` after 20 s.
- **Cause.** A peer second needed one report for each writer of the file, dead and finished ones included. The mean rate also included the slow writer's own.
- **Fix.** Only writers that have just written or are expected to write count, and each writer is compared with the mean of the others.
- **Test.** `StalledWriterTest.WriterAtATenthOfTheRateIsBehindBesideDeadAndClosedWriters`.
