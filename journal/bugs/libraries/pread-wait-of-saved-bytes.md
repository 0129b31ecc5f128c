# `pread_wait` timed out on saved bytes

- **Found by** an independent tester of the C API and Python, a model.
- **Symptom.** Saved bytes were reported as not saved with a timeout of 0, and behind 32,768 waiting reads, which also blocked
  `pread`. In Python, which waits in slices of 1 s, a transfer that took longer restarted for ever.
- **Cause.** The client cancelled every request at the timeout, whether it waited for a writer or for its transfer. Waiting and
  other reads shared one limit.
- **Fix.** At the timeout the client sends a cancel with `is_wait_only`, and the primary fails only a read that has a hole. The
  transfer continues while bytes arrive, for at most 30 s. Waiting reads get three quarters of the limit. A further one is first
  sent with that cancel, and queues only if its bytes are not saved.
- **Rejected.** Listing the extents at the timeout: it adds a request for each read that times out, which `follow` does often.
- **Failed attempt.** A fixed stall timeout of 1 s: progress shows only with a complete frame, which took longer on a slow link.
- **Test.** `ClientReadTest.ReadWhenSavedWithoutATimeoutTellsSavedFromUnsavedBytes`, `TimeoutOfReadWhenSavedExcludesTheTransfer` and
  `WaitingReadsDoNotBlockReadsOfSavedBytes`, which failed without the fix.
- **Cost.** A timeout is reported one round trip later, or 1 to 5 s later if the primary does not answer. A server of 0.2.0 ignores the
  new field, and also cancels a read that is at its disk.
