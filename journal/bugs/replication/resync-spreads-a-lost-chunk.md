# Restarts deleted the last copies of a chunk that a primary had lost

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Version 0.2.0 had deleted a chunk from a primary. A rolling upgrade deleted both other copies under a healthy status.
  After an upgrade that stopped everything, status named the file, but two reboots that `seamfs maintenance` allowed did the same.
- **Cause.** A resync makes a backup equal to its primary, which cannot tell a lost chunk from a truncated one.
- **Fix.** A backup keeps committed bytes that the primary lacks if it has missed no truncate of them, and status names the file.
  Each group now stores its last 64 truncates. A primary of 0.2.0 has no such history, so the backup also
  [infers it from the listing](../../../docs/internals/replication.md#bytes-that-the-primary-lacks). Its commit point now outlasts a resync.
  `seamfs maintenance` refuses while replicas differ. The upgrade steps stop all servers together, so that the scrub precedes any resync.
- **The same mistake elsewhere.** A primary that had lost a file's end skipped a truncate as needless, so its backups kept the
  truncated bytes. It now skips one only for a file that it has no record of and that is not reported.
- **Failed attempts.** Comparing modification times protected only files that were not written meanwhile. A backup also kept every
  chunk of a file that a scrub had reported. An independent tester, a model, replaced such a file while one server was down, and
  later read the truncated bytes from it. That rule is gone.
- **Rejected.** Leaving such a backup out of sync: two restarts would stop the group, and with it the documented repair.
  Keeping a chunk without evidence either way: healthy clusters would then return truncated bytes after a rolling upgrade.
- **Test.** `LostChunkTest`, `LostChunkTruncateTest`, `BackupKeepsAChunkThatNoTruncateCanHaveRemoved`, which also runs without its
  rule, and `NoServerIsSafeToStopWhileReplicasDiffer`.
- **Cost.** A truncate writes one more log record, and is a mutation in every group that has had bytes of the file. A group's
  metadata grows by up to 2 KiB. The safest upgrade needs an outage.
- **Open.** A backup still deletes the chunk if the history does not cover its absence (the primary ran 0.2.0 during it, or the group
  had over 64 truncates) and the listing proves nothing either, as when the primary lost all old chunks of a file that was then written.
  The primary's state then equals that after a truncate. `BackupKeepsAWhollyLostFileWithoutAHistory` is expected to fail.

**Ended in 0.4.0.** With [format 4](../../decisions/disk-format-4.md) a backup deletes only what a record explains, and a scrub
repairs the primary.
