# Another process's overwrite erases the writer's loss report

Open. No fix was tested.

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A closed file loses refused bytes. Another process on that node gets the `EIO` and overwrites them all without
  `O_APPEND`. The first writer's later `fsync` succeeds (P7).
- **Cause.** `UnreportedLosses` does not record which process wrote the lost bytes, so an overwrite after any report ends the loss.
- **Possible fix.** Record the IDs of the processes whose `fsync` or `close` failed with `ENOSPC`, and keep one report for each.
- **Test.** `RefusedFlushTest.WriterGetsItsReportAfterAnotherProcessOverwritesTheLoss` is expected to fail.
