# Restarts deleted the last copies of a chunk that a primary had lost

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Version 0.2.0 had deleted a chunk from a primary. A rolling upgrade deleted both other copies under a healthy status.
  After an upgrade that stopped everything, status named the file, but two reboots that `seamfs maintenance` allowed did the same.
- **Cause.** A resync makes a backup equal to its primary, which cannot tell a lost chunk from a truncated one.
- **Fix.** A backup keeps the chunks of a file that a scrub has reported, and `seamfs maintenance` refuses while there is one. The
  upgrade steps stop all servers together, so that the scrub precedes any resync.
- **Rejected.** Leaving such a backup out of sync: two restarts would stop the group, and with it the documented repair.
- **Test.** `BackupKeepsAChunkOfAFileWhoseReplicasDiffer`, which also runs without the rule, and
  `NoServerIsSafeToStopWhileReplicasDiffer`.
- **Cost.** The safe upgrade needs an outage. A backup that misses a truncate of a reported file keeps the removed chunks, and the
  file stays reported.
- **Open.** Before the first scrub nothing marks the file, so a rolling upgrade or a crash can still spread the loss. Format 2 has no
  record of a file's truncates by which a backup could tell the two cases apart.
