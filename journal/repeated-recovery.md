# A second recovery from a file ranks it wrongly

- **Found by** an independent tester of the managers, a model.
- **Symptom.** etcd was old and the servers' backups were lost. After a recovery without `--from`, one with a more complete file
  ignored that file and claimed to be exact. A second recovery from an even older file gave deleted names back.
- **Cause.** The newest revision wins, and the first recovery's skip outranks the file. That recovery also clears the record of
  deletions when it moves files to `lost+found`.
- **State.** Open, with no attempt and no test. The first case came with the fix that prefers newer metadata to an old file. That fix
  stays: it protects a single recovery, and here the bytes remain in `lost+found`.
