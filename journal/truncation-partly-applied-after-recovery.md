# A truncate can stay partly applied after a recovery (open)

- **Found by** a reader of the recovery code, a model.
- **Symptom.** etcd is lost while a truncate has dropped the bytes of only some groups, and the recovery is not exact. The call
  never returned. The file then has zeros in the chunks of those groups, and its old bytes in the others.
- **Cause.** A recovery resumes a truncation only if no disk has seen a later revision than the newest saved map. Otherwise it may
  have finished, and a group does not record which truncation it has applied.
- **Failed attempt.** Resuming every truncation of the newest map. That makes the test below pass, and drops bytes that were saved
  after a finished truncate: `TruncationInOldBackupDropsNoNewerBytes` fails.
- **Rejected.** Comparing the groups' modification times: they come from different clocks, and a wrong guess drops saved bytes.
- **Not attempted.** Each group could log a pending truncation when it freezes, and clear it when it applies it, with the first
  group last in both steps. That changes the log, the index and the resync, and adds two commits to each truncate.
- **Test.** `InterruptedTruncationIsAppliedInAllGroupsOrNone`, which expects the failure.
