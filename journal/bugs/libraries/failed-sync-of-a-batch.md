# The requests of an `O_SYNC` batch showed success after a failed sync

- **Found by** an independent tester who checked recorded histories, a model.
- **Symptom.** `seamfs_pwrite_batch` returned the error, but each `result` was its length. A caller that reads the results took
  unsaved writes for saved ones.
- **Cause.** The results were set when the cache had accepted the writes, before the sync.
- **Fix.** A failed sync sets the result of every request that had succeeded.
- **Test.** `test_failed_sync_fails_every_request_of_a_batch`, which failed without the fix.
- **Cost.** None.
