# A recovery from a file claims changes that it lacks

- **Found by** an independent tester of recovery, a model.
- **Symptom.** Run `backup`, create a directory, stop all nodes at once, and delete etcd and the servers' backups. `recover --from` then
  says "It had every acknowledged change", but the directory is gone (3 of 3 runs). With 5 s before the stop it reports an inexact recovery.
- **Cause.** A change was acknowledged while its revision was only in the servers' memory and in their backups. The log got it 0.1 s
  later, and `is_image_exact` trusted the log after a restart.
- **Fix.** A change also waits until one disk has its revision in the log. A recovery is not exact if one server is missing and another has
  restarted, because the missing one may have that disk.
- **Rejected.** Two stored copies, with which two hung disks of three would stop the namespace.
- **Tests.** `WitnessTest` and `test_recovery_from_an_older_file_is_not_exact`.
- **Cost.** Each write of the backup is followed by one empty log frame, which adds one disk sync to a namespace change.
  Namespace changes wait while every disk hangs. A
  recovery after a power loss with one missing server now ends the sessions and moves the trash to `lost+found`.
- **Limit.** A server of 0.2.0 does not tell which revision it has stored, so the one that it has seen counts.
