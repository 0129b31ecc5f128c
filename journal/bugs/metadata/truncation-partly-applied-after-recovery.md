# A truncate stayed partly applied after a recovery

- **Found by** a reader of the recovery code, a model.
- **Symptom.** etcd is lost while a truncate has dropped the bytes of only some groups, and the recovery is not exact. The call
  never returned. The file then has zeros in the chunks of those groups, and its old bytes in the others.
- **Cause.** A recovery resumed a truncation only if no disk has seen a later revision than the newest saved map. Otherwise it may
  have finished, and a group does not record which truncation it has applied.
- **Failed attempt.** Resuming every truncation of the newest map. That makes the test below pass, and drops bytes that were saved
  after a finished truncate: `TruncationInOldBackupDropsNoNewerBytes` fails.
- **Rejected.** Comparing the groups' modification times: they come from different clocks, and a wrong guess drops saved bytes.
- **Fix.** When it has frozen, each group reports its size, modification time and last chunk version of the file. The `APPLYING`
  entry of the map carries these, and a primary saves that map before it drops bytes. Applying always raises the group's
  modification time, so a group that is unchanged proves that the truncation has not finished. The recovery then resumes it.
- **Cost.** A truncate that changes several groups waits for one or two synced writes of the map on each of their primaries.
- **Tests.** `InterruptedTruncationIsAppliedInAllGroupsOrNone` and `GroupOfTheSizeIsLate`, which failed without the fix, and
  `OnlyAnUnchangedPartProvesThatATruncationIsUnfinished`.
- **Limit.** Without proof the truncation is still abandoned, because resuming it could drop saved bytes. Proof is lacking if disks of
  two servers are missing, if no present disk saved the map, or if each late group took a write below the new size and has no whole
  chunk to drop at its end. Closing the last case needs a truncation ID in each group's log and index.
  `TruncationIsAtomicIfTheLateGroupWasWritten` is expected to fail.

**Ended in 0.4.0.** With [format 4](../../decisions/disk-format-4.md) each group records the revision of its truncates, so a recovery
resumes the truncation and the groups that have applied it skip it. The comparison of sizes and times is gone.
