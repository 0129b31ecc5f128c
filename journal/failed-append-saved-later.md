# An append that failed with `ENOSPC` was saved later

- **Found by** an independent tester of the clients, a model, from the code.
- **Symptom.** On a full cluster an append failed. Its bytes were saved once there was space, so the caller's retry stored the record
  twice.
- **Cause.** Refused bytes stay in the cache because `write` has accepted them. Nothing had accepted those of the append.
- **Fix.** Before it fails, an append withdraws its refused flushes. It still holds the append lock.
- **Test.** `RefusedFlushTest.AppendThatFailsForSpaceIsNotSavedLater`, which failed without the fix.
- **Cost.** Each append on a full cluster waits 2 s for space. Before, only the first did.
- **Still open.** The bytes are kept, and a retry repeats them, in two cases:
  - One group has saved its part. Dropping the rest would leave a torn record or a hole, and a truncate could erase another node's
    write. Waiting for space would hold the append lock, and so block every appender without limit. No fix was found.
    `RefusedFlushTest.PartlySavedAppendIsStillCompletedAfterItsFailure` shows it.
  - The node has written to the file meanwhile, so the flush may carry bytes that were accepted.
