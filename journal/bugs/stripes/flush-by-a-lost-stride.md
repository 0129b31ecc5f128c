# A flush that outlasted an accepted loss was saved by a stride that no group stored

- **Found by** an independent tester, by reading, and confirmed on real processes.
- **Symptom.** A writer had unsaved bytes in a band with columns when all groups of the file were lost. After `accept-loss` its fsync succeeded,
  but other clients could not read those bytes. One more write before the fsync hid the fault.
- **Cause.** Only reads and writes stored a band again after a loss. The flush was resent by the cached stride, and the next reader found no record and chose spans.
- **Fix.** An acknowledged flush counts as saved only once its band is stored again. If another client has chosen a different stride first, fsync fails (P7).
- **Test.** `FlushStoresTheStrideThatAllGroupsHaveLost`, and `test_flush_that_spans_the_loss_of_all_band_records_is_readable`.
