# A recovery without one server moved the whole trash to `lost+found`

- **Found by** a tester (a model).
- **Symptom.** The files never expired there, `trash restore` failed, and neither the command nor the manual said so.
- **Cause.** It was deliberate. A restore was acknowledged with one disk's record, which could be on the missing server, and a restored file must not expire.
- **Fix.** A restore is acknowledged once two servers have stored its revision. The trash therefore stays if the source has every revision that the present disks have seen and at most one server is missing.
  Otherwise it moves as before, and the command says so.
- **Rejected.** Trusting the map's trash marks: disks save them up to 0.5 s after the acknowledgement.
- **Tests.** `TrashProofTest.RecoveryWithoutOneServerKeepsTheTrash`, `RestoreWaitsUntilTwoServersHaveStoredItsRevision`, `RecoveryThatLacksARestoreReportsTheRevivedFile`.
- **Cost.** A restore waits for a second disk.

## Still open with a backup that lags

- **Found by** the tester's script, which still showed the bug in one run of three.
- **Cause.** The backup follows changes that nobody waits for by up to 100 ms, such as the end of a session. Any such revision on a disk counts as a possible restore, so a busy cluster will usually move its trash.
- **Failed attempt.** In 5db09f9b a restore was acknowledged once two servers had saved the map that clears the file's mark, so that only restored files moved. The script then passed 6 runs of 6.
  But a tester (a model) filled the disks with another program's files. No server could then save its map, and one restore blocked every later change of the namespace. That is worse than files in `lost+found`, so the commit was reverted.
- **What a fix needs.** A record of the restore that takes no new space: a preallocated `metadata/state`, or the last restore's revision in the log's frames, beside the seen revision.
- **Rejected.** Waiting for two copies of the backup. That needs space too, and a recovery cannot tell a damaged end of a backup from one that was never written.
- **Test.** `TrashProofTest.RecoveryFromALaggingBackupKeepsTheTrash` is expected to fail.
