# A lock test ended an absent writer's session

- **Found by** an independent tester of the core, a model.
- **Symptom.** A lock holder was cut off for 20 s, and the file's primary changed. Another node's `F_GETLK` reported no lock, and
  the holder lost its unsaved records.
- **Cause.** The new primary treated every waiting lock request as a conflict with the locks that it did not know.
- **Fix.** A test revokes nothing, and an unlock may pass it. Unless a known lock conflicts, it waits for the sessions that may hold
  one. That wait ends with a silent session. If the manager has heard one of them for 20 s, the test fails with `ENOLCK`.
- **Failed attempts.** The test first waited in every case. An independent tester, a model, showed that it then hung without limit
  behind a client that reached only the managers. It then disregarded suspended sessions, and so missed a lock that its holder kept.
- **Rejected.** Reporting locks through the manager, which would replace only the `ENOLCK` and needs a second path for reports.
- **Tests.** `LockTestAtANewPrimaryEndsNoSession` and `LockTestAtANewPrimaryWaitsForASilentHolder` get no conflict without the rule
  `L7.test`. `LockTestReturnsOnceTheUnknownLocksHaveEnded` bounds the wait.
- **Cost.** After a failover, `F_GETLK` on a file that an absent client has open waits for up to `session_hard_timeout_s` or fails,
  even if that client holds no lock.
