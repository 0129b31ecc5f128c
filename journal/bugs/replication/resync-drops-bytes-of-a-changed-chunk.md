# A resync dropped lost bytes of a chunk that had changed

- **Found by** an independent tester of replication, a model. A patched build made one server lack chunks, as 0.2.0 could.
- **Symptom.** A primary lacked a chunk, and status reported it. Both backups crashed in turn and lost their intact record in it,
  if a client wrote other bytes of that chunk across each crash, or truncated the file inside that chunk, above the record.
- **Cause.** A backup decided [what it keeps](resync-spreads-a-lost-chunk.md) for a whole chunk. It kept nothing if the chunk's
  last write was newer than the commit that it knew, or if a missed truncate ended below the chunk's end.
- **Fix.** A write also counts as committed if the primary's copy has that or a later version of the same epoch. Otherwise the backup
  decides for each inline extent by its version. The primary sends the sizes of truncates inside the chunk, and the backup keeps the
  bytes below the smallest that it has missed.
- **Tests.** `BackupKeepsLostBytesBesideAWriteWhoseCommitItMissed`, `BackupKeepsALostReferenceBesideAWriteWhoseCommitItMissed`,
  `BackupDropsOnlyTheUncommittedWriteOfALostChunk`, `BackupKeepsLostBytesBelowATruncateInTheirChunk` and
  `BackupCropsALostReferenceAtTheSmallestMissedTruncate`.
- **Cost.** A resync first reads the backup's chunk if it may keep a part of it, as after an uncommitted write into a hole.
- **Open.** References and extents of 0.2.0 have no version of their own. They are still deleted if the chunk's last change is not
  known to be committed, as after a failover during that write. Keeping them all
  could apply an unacknowledged write late, and versions for them need a new disk format.
  `BackupKeepsALostReferenceBesideAnUncommittedWrite` is expected to fail.
- **Failed attempt.** Keeping every reference that the copy lacks made that test pass. A healthy group then kept an uncommitted
  reference on one replica, which `BackupDropsAnUncommittedReference` shows.
- **Rejected designs.** The revision in a stripe's manifest shows only that a reference precedes the epoch of the known commit, and
  resyncs would have to wait for fragment holders.
  Keeping all such bytes only in reported files would still apply a dead client's write late. Treating the
  stripes of ended sessions as committed would miss those of every mount that is older than the upgrade.
- **Workaround.** Repair [replicas that differ](../../../docs/troubleshooting.md#replicas-that-differ) before writing to their files.

**Ended in 0.4.0.** In [format 4](../../decisions/disk-format-4.md) references have versions too, so the backup drops exactly the
abandoned write.
