# Locks outlived their process at the limit of ranges

- **Found by** an independent tester of the limits, a model.
- **Symptom.** A process split a lock into 16,384 ranges and exited. The locks stayed, and other users' appends on that mount failed
  with `ENOBUFS`.
- **Cause.** At the limit the primary refused every unlock, also that of `close`.
- **Fix.** The limit refuses only a request that raises the count. That came with [another fix](refused-lock-downgrades.md).
- **Test.** `LeaseTest.UnlockOfAWholeFileSucceedsAtTheLimitOfLocks`, which fails without that condition.
- **Cost.** None.
