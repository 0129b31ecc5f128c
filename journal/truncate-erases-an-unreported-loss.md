# A truncate that removes no byte erases an unreported loss

Open. No fix was tested.

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A closed file loses refused bytes at its end. After a truncate to the current size on that node, every `fsync`
  succeeds, although no call has reported the loss (P7).
- **Cause.** `Client::send_truncate` erases the lost ranges above the new size. The loss has lowered the size, so a truncate to the
  result of `stat` erases all of them.
- **Possible fix.** Before the first report, let only a truncate to 0 end a loss. The model checker and
  `LossEndsWhenAllItsBytesAreSavedAgainOrTruncated` assume the current rule and would have to change.
- **Test.** `RefusedFlushTest.TruncateThatRemovesNoByteKeepsTheLoss` is expected to fail.
