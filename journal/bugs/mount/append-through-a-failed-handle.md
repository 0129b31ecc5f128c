# An append through a failed handle returns an error but is saved

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A node lost unsaved bytes to another node's truncate, on full disks or during a pause. Each append through a handle
  that was already open then failed with `ENOSPC` or `EIO` and was saved: five attempts left five copies.
- **Cause.** An append checked its handle for a loss only after it had saved its bytes, and counted the loss of any bytes of the file.
- **Fix.** It checks the handle first, as a write does. Afterwards only the loss of its own bytes fails it, and the next call reports any
  other. The later pieces of a mount's large append skip the first check if they are known to continue a record.
- **Tests.** `AppendThroughAFailedHandleAddsNoBytes` and `SavedAppendSucceedsIfOtherBytesAreLostMeanwhile` fail without the fix.
  `AppendFailsIfItsOwnBytesAreLost` covers the remaining error.
- **Cost.** None.
