# An append that fails with `ENOSPC` is saved later

- **Found by** an independent tester of the clients, a model, from the code.
- **Symptom.** On a full cluster an append fails. Its bytes are saved once there is space, so the caller's retry stores the record twice.
- **Cause.** Refused bytes stay in the cache, as for a write that was accepted.
- **Failed attempt.** The append withdrew its refused flushes before it failed. An independent tester, a model, showed that a reader on
  that node had already seen the record: the size then fell, and the reader missed the next record at that offset. It was reverted.
  It also could not help once one group had saved its part.
- **State.** Open. A fix must hide an append's bytes from its own node until they are saved.
- **Test.** `AppendThatFailsForSpaceIsNotSavedLater` and `PartlySavedAppendIsStillCompletedAfterItsFailure` are expected to fail.
