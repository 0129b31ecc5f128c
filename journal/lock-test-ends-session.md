# A lock test ended an absent writer's session

- **Found by** an independent tester of the core, a model.
- **Symptom.** A lock holder was cut off for 20 s, and the file's primary changed. Another node's `F_GETLK` reported no lock, and
  the holder lost its unsaved records.
- **Cause.** The new primary treated every waiting lock request as a conflict with the locks that it did not know.
- **Fix.** A test revokes nothing. It waits for the holder's report, and an unlock may pass it.
- **Test.** `LockTestAtANewPrimaryWaitsAndEndsNoSession`, which failed without the fix.
- **Cost.** Such a test waits until the absent client returns or its session ends, for up to `session_hard_timeout_s`.
