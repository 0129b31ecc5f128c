# A second recovery from a file ranked it wrongly

- **Found by** an independent tester of the managers, a model.
- **Symptom.** etcd was old and the servers' backups were lost. After one recovery, a second one with a more complete file ignored
  that file and claimed to be exact.
- **Cause.** Since the fix that prefers newer metadata to an old file, the highest revision won, and the first recovery's skip
  outranked the file.
- **Fix.** A source does not replace the file if its recoveries skipped the file's revision.
- **Test.** `test_backup_file_outranks_a_recovery_that_lacked_its_changes`, which failed without the fix.
- **Cost.** The names that were created between the two recoveries are lost.

## That fix discarded an exact backup without a question

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** `recover --from OLD_FILE` dropped every name since an earlier inexact recovery, and the next term overwrote the backups.
- **Cause.** Each source has changes that the other lacks, and the file always won.
- **Fix.** The command fails and names both. The operator omits `--from`, or adds `--accept-loss`.
- **Test.** `FileDoesNotReplaceANewerBackupThatLacksItsChanges`.

## A second recovery from an older file revived deleted names

- **Cause.** The first recovery moved the trash to `lost+found` and cleared the map's trash marks, which were the only record of
  those deletions.
- **Fix.** A mark stays until the file is renamed or purged. An entry that a recovery has created is flagged, so the next one
  leaves it in place.
- **Test.** `RepeatedRecoveryRevivesNoDeletedName`, which failed without the fix.

## That fix revived deleted names that a recovery had created

- **Found by** an independent tester of the operator's tools, a model.
- **Cause.** Every entry of a recovery had the flag, which also hides the mark of a later deletion.
- **Fix.** An entry gets the flag only if its file is marked already.
- **Test.** `DeletedNameOfAFoundFileDoesNotReturn`, which failed without the fix.

## The name of a file that was deleted twice returned

- **Symptom.** A recovery took a file from the trash, and it was deleted again. An inexact recovery from a backup between the two
  revived its name in `lost+found`.
- **Cause.** The map had one mark for both deletions, which the entry's flag hides.
- **Fix.** A recovery also marks the trashed files as recovered, and a deletion clears that mark. The flag counts only with it.
- **Test.** `NameOfAFileThatWasDeletedTwiceDoesNotReturn`.
- **Limit.** A further recovery from the same backup leaves the file in the first `lost+found` instead of a new one.
