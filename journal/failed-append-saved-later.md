# An append that fails with `ENOSPC` is saved later

- **Found by** an independent tester of the clients, a model, from the code.
- **Symptom.** On a full cluster an append fails. Its bytes are saved once there is space, so the caller's retry stores the record twice.
- **Cause.** Refused bytes stay in the cache, as for a write that was accepted.
- **Failed attempt.** The append withdrew its refused flushes before it failed. An independent tester, a model, showed that a reader on
  that node had already seen the record: the size then fell, and the reader missed the next record at that offset. It was reverted.
  It also could not help once one group had saved its part.
- **Fix.** Until an append has ended, its node's size queries, and reads and writes of its range, wait. Before it fails, it waits
  for the replies to its flushes and removes its unsaved bytes from the cache and from the refused flushes, which may carry other
  bytes too. An append whose own bytes are saved succeeds, even if other bytes of the file are out of space.
- **Tests.** `AppendThatFailsForSpaceIsNotSavedLater` failed without the fix.
  `FailedAppendIsInvisibleToItsOwnNode` covers the fault of the first attempt.
- **Cost.** Those calls wait for one flush, or about 2 s on full disks. Each append to full disks takes 2 s to fail.
- **Limit.** Groups save their chunks independently. If one has accepted its part of a failed append, [the rest is saved later](withdrawn-append-leaves-a-torn-record.md).
  `RetryOfAPartlySavedAppendStoresOneRecord` is expected to fail.
- **Open.** If a flush is saved, its reply is lost and its resend is refused, the append takes those bytes for unsaved. It fails although
  they stay, and withdraws any other part. An independent reviewer, a model, found that. No fix has been tried: one could list the range
  before the withdrawal. `SavedAppendSucceedsIfOnlyItsResendIsRefused` is expected to fail.
