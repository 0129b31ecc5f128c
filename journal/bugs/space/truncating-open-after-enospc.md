# A handle inherited the loss from its own `O_TRUNC`

- **Found by** an independent tester of the clients, a model.
- **Symptom.** After a write had failed with `ENOSPC`, the program opened the file again with `O_TRUNC`. Every write on the new
  descriptor failed with `ENOSPC`, also when there was space.
- **Cause.** The handle is opened before the truncate. The truncate dropped the refused bytes, which counted as a loss for every
  open handle.
- **Fix.** Bytes that are dropped while the client itself truncates the file are no loss. The file is the same as if they had been
  saved first.
- **Rejected.** Sparing only the truncating handle: on a mount, the truncate of `O_TRUNC` arrives without one.
- **Test.** `test_truncating_open_after_enospc_can_write` and `RefusedFlushTest.OwnTruncationOfRefusedBytesLeavesTheHandleUsable`,
  which failed without the fix.
- **Cost.** None.
