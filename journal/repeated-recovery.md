# A second recovery from a file ranked it wrongly

- **Found by** an independent tester of the managers, a model.
- **Symptom.** etcd was old and the servers' backups were lost. After one recovery, a second one with a more complete file ignored
  that file and claimed to be exact.
- **Cause.** Since the fix that prefers newer metadata to an old file, the highest revision won, and the first recovery's skip
  outranked the file.
- **Fix.** A source does not replace the file if its recoveries skipped the file's revision.
- **Test.** `test_backup_file_outranks_a_recovery_that_lacked_its_changes`, which failed without the fix.
- **Cost.** Files that were created between the two recoveries then go to `lost+found`.
- **Open.** A second recovery from a file that is older than the first gives deleted names back, because the first clears the record
  of deletions. It has no test, and no fix was attempted.
