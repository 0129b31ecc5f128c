# A truncate that removes no byte erases an unreported loss

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A closed file loses refused bytes at its end. After a truncate to the current size on that node, every `fsync`
  succeeds, although no call has reported the loss (P7).
- **Cause.** `Client::send_truncate` erases the lost ranges above the new size. The loss has lowered the size, so a truncate to the
  result of `stat` erases all of them.
- **Fix.** A truncate that begins before the first report ends a loss only if its size is 0. Even then, another process that wrote
  the bytes [gets its report](overwrite-erases-the-writers-loss-report.md). The simulator's checker permits this `EIO`.
- **Open.** If every byte was lost, the result of `stat` is 0, and the writer's truncate to it looks deliberate.
  `TruncateOfAnEmptyFileKeepsTheLoss` is expected to fail.
- **Cost.** After a deliberate truncate below the lost bytes, `fsync` fails until the truncate is repeated.
- **Tests.** `RefusedFlushTest.TruncateThatRemovesNoByteKeepsTheLoss` failed without the fix.
  `TruncateAfterAReportEndsTheLossExceptForItsWriter` and `WriterGetsItsReportAfterAnotherProcessEmptiesTheFile` cover the rest.
