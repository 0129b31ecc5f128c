# An append through a failed handle was saved

Partly open. `AppendAfterLossTest.AppendThatOverlapsTheDiscoveryOfALossAddsNoBytes` is expected to fail.

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A node lost unsaved bytes to another node's truncate, on full disks or during a pause. Each later append through a handle that was
  already open failed with `ENOSPC` or `EIO` and was saved, so five attempts stored five copies.
- **Cause.** An append checked the handle's losses only after it had saved its bytes. A write checks them first.
- **Fix.** An append checks them first too.
- **Test.** `AppendAfterLossTest.AppendThroughAFailedHandleAddsNoBytes`, which failed without the fix.
- **Open.** An append that is running when the node discovers such a loss still fails although it is saved. That happens once for each handle.
- **Rejected, by reading.** Dropping the later check. It is the only one that notices a loss of the append's own bytes. A fix must record
  which ranges are lost while an append runs, and has not been built.
- **Cost.** None.
