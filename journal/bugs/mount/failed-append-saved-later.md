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
- **Later.** [Two other cases](retried-append-stored-twice.md) still stored a record twice.
