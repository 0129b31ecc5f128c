# A truncate that removes no byte erases an unreported loss

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A closed file loses refused bytes at its end. After a truncate to the current size on that node, every `fsync`
  succeeds, although no call has reported the loss (P7).
- **Cause.** `Client::send_truncate` erases the lost ranges above the new size. The loss has lowered the size, so a truncate to the
  result of `stat` erases all of them.
- **Fix.** A truncate that begins before the first report never suppresses that report. If its size is 0, the lost ranges end, but
  each known writer [gets its report](overwrite-erases-the-writers-loss-report.md). If no writer is known, as in the library, the next
  `fsync` or `close` gets it. The simulator's checker permits these `EIO`.
- **Failed attempt.** The first fix took a truncate to 0 as deliberate. If every byte was lost, 0 is also the result of `stat`.
  A mount cannot tell `O_TRUNC` from such a truncate, because both arrive as `SETATTR`.
- **Cost.** After a deliberate truncate below the lost bytes, `fsync` fails until the truncate is repeated. A writer that empties
  the file before its report, also with `O_TRUNC`, gets `EIO` on one handle, although its new bytes are saved.
- **Tests.** `TruncateThatRemovesNoByteKeepsTheLoss`, `TruncateOfAnEmptyFileKeepsTheLoss` and
  `WriterGetsItsReportAfterItEmptiesTheFile` of `RefusedFlushTest` failed without the fix.
  `TruncateAfterAReportEndsTheLossExceptForItsWriter` and `WriterGetsItsReportAfterAnotherProcessEmptiesTheFile` cover the rest.
  `TruncationToZeroClearsTheLossOfAClosedFile` had required the missing report, and now takes it before its truncate.
