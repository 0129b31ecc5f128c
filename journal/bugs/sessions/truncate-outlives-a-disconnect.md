# A disconnect released locks while a truncate was running

- **Found by** an independent tester of sessions and locks, a model.
- **Symptom.** A mount got SIGTERM while a lock holder was inside `ftruncate`. Another node got the lock and saved a record, which the
  truncate then erased.
- **Cause.** `Client::disconnect` closed the files, and so released their locks, without waiting for its truncates.
- **Fix.** While a truncate is pending, it disables the handles and flushes, and closes them afterwards. If its 30 s run out, it does
  not close the session, so the manager [keeps the locks](truncate-outlives-its-lock.md) as after a crash.
- **Tests.** `RunningTruncationPrecedesADisconnect` loses the record without the rule `L12.disconnect`.
  `DisconnectSavesWritesWhileItWaitsForATruncation` covers the wait and the timeout.
- **Cost.** With an open file and a blocked truncate, an unmount or exit takes up to 30 s and then reports `ETIMEDOUT`, even without a lock.
