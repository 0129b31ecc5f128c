# A recovery from an old file overwrote newer backups

- **Found by** a reader of the recovery code, a model.
- **Symptom.** `seamfs recover --from OLD_FILE` lost every later rename and directory, although the servers had a current backup.
  The next term then replaced that backup.
- **Cause.** With a file, the recovery neither read the disks' backups nor considered etcd.
- **Fix.** The file is one more candidate, and the newest is used.
- **Tests.** `test_newer_backup_on_the_servers_replaces_the_backup_file` and `OldFileIsReplacedByNewerStore`. The tests that had
  used an old file to force an inexact recovery now remove the disks' backups first, and keep their assertions.
- **Cost.** A recovery with a file also reads one backup from the servers.
