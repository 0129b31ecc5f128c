# A write-once file guessed about bytes that it could not read

- **Found by** a review by a model.
- **Symptom.** After `accept-loss`, a write of other bytes into a lost record succeeded. A repeat of the same bytes over a corrupt record or a missing stripe
  failed with `EPERM`, and was logged as a refused overwrite.
- **Cause.** A lost record counted as a hole, and an unreadable one as different.
- **Fix.** Both fail with `EIO` and name the cause. `salvage` permits writes into the holes again.
- **Test.** `WriteOnceLossTest`, with the rules `M14.loss` and `M14.unreadable`.
- **Cost.** Nobody knows which holes were records, so a running write-once survey gets `EIO` in the affected groups from `accept-loss` until `salvage`.
