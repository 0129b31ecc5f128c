# A lock test ended an absent writer's session

- **Found by** an independent tester of the core, a model.
- **Symptom.** A lock holder was cut off for 20 s, and the file's primary changed. Another node's `F_GETLK` reported no lock, and
  the holder lost its unsaved records.
- **Cause.** The new primary treated every waiting lock request as a conflict with the locks that it did not know.
- **Fix.** A test revokes nothing, and disregards suspended sessions whose locks the primary does not know. An unlock may pass it.
- **Failed attempt.** The test first waited for their reports. An independent tester, a model, showed that it then hung without limit
  behind a client that reached only the managers and held no lock at all.
- **Test.** `LockTestAtANewPrimaryEndsNoSession`. Its first version failed without the fix.
- **Cost.** The test reports no conflict with such a lock, which its holder keeps if it returns before another node requests one.
