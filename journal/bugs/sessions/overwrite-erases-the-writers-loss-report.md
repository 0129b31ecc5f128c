# Another process's overwrite erases the writer's loss report

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A closed file loses refused bytes. Another process on that node gets the `EIO` and overwrites them all without
  `O_APPEND`. The first writer's later `fsync` succeeds (P7).
- **Cause.** `UnreportedLosses` does not record which process wrote the lost bytes, so an overwrite after any report ends the loss.
- **Fix.** The client records the processes whose `fsync` or `close` failed with `ENOSPC`. A loss keeps one report for each, also
  after its ranges are replaced. Each open of the file forgets those that have exited.
- **Cost.** A process can get one needless `EIO`: if it reuses a writer's ID before the next open, or if only another writer's bytes
  of the file were lost.
- **Test.** `RefusedFlushTest.WriterGetsItsReportAfterAnotherProcessOverwritesTheLoss` failed without the fix.
