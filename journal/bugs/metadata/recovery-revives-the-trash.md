# A recovery without one server moved the whole trash to `lost+found`

- **Found by** a tester (a model).
- **Symptom.** The files never expired there, `trash restore` failed, and neither the command nor the manual said so.
- **Cause.** It was deliberate. A restore was acknowledged with one disk's record, which could be on the missing server, and a restored file must not expire.
- **Fix.** A restore is acknowledged once two servers have stored its revision. The trash therefore stays if the source has every revision that the present disks have seen and at most one server is missing.
  Otherwise it moves as before, and the command says so.
- **Rejected.** Trusting the map's trash marks: disks save them up to 0.5 s after the acknowledgement.
- **Tests.** `TrashProofTest.RecoveryWithoutOneServerKeepsTheTrash`, `RestoreWaitsUntilTwoServersHaveStoredItsRevision`, `RecoveryThatLacksARestoreReportsTheRevivedFile`.
- **Cost.** A restore waits for a second disk.

## The same with a backup that lags

- **Found by** the tester's script, which still showed the bug in one run of three.
- **Cause.** The backup follows changes that nobody waits for by up to 100 ms, such as the end of a session. Any such revision on a disk counted as a possible restore, so a busy cluster would nearly always move its trash.
- **Fix.** A restore is acknowledged once two servers have saved the map that clears the file's mark, and the holders of the backup save it at once. With at most one server missing or damaged, the newest map then
  shows which files were restored, and only those move. The others get a new retention period, because the lost history may have restored and deleted them again.
- **Rejected.** Waiting for two copies of the backup: restores would wait for each new scan, and a recovery cannot tell a damaged end of a backup from one that was never written.
- **Limit.** A file that stayed in the trash through one inexact recovery moves in a second one whose backup lags.
- **Tests.** `RecoveryFromALaggingBackupRevivesOnlyTheRestoredFile` and `DamagedMapCountsAsAMissingRecordOfARestore`.
- **Cost.** A restore waits for a write of `metadata/state` on two servers, and so do the changes of the namespace that follow it.
