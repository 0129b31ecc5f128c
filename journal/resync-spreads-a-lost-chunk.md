# Restarts deleted the last copies of a chunk that a primary had lost

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Version 0.2.0 had deleted a chunk from a primary. A rolling upgrade deleted both other copies under a healthy status.
  After an upgrade that stopped everything, status named the file, but two reboots that `seamfs maintenance` allowed did the same.
- **Cause.** A resync makes a backup equal to its primary, which cannot tell a lost chunk from a truncated one.
- **Fix.** Each truncate raises the file's modification time. If that equals the primary's, a backup keeps its committed chunks.
  `seamfs maintenance` refuses while replicas differ. The upgrade steps stop all servers together, so that the scrub precedes any resync.
- **Failed attempt.** A backup also kept every chunk of a file that a scrub had reported. An independent tester, a model, replaced such
  a file while one server was down, and later read the truncated bytes from it. That rule is gone.
- **Rejected.** Leaving such a backup out of sync: two restarts would stop the group, and with it the documented repair.
- **Test.** `BackupKeepsAChunkThatNoTruncateCanHaveRemoved`, which also runs without its rule, and
  `NoServerIsSafeToStopWhileReplicasDiffer`. The tester's rolling upgrade now ends with all three copies intact.
- **Cost.** The safest upgrade needs an outage.
- **Limit.** A backup still deletes such a chunk if the file was written in its absence, or if its resync is
  interrupted. The stored formats record no count of truncates that would tell a write from a truncate.
