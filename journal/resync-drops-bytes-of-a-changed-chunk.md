# A resync drops lost bytes of a chunk that has changed (open)

- **Found by** an independent tester of replication, a model. A patched build made one server lack chunks, as 0.2.0 could.
- **Symptom.** A primary lacked a chunk, and status reported it. Both backups crashed in turn and lost their intact record in it,
  if a client wrote other bytes of that chunk across each crash, or truncated the file inside that chunk, above the record.
- **Cause.** A backup decides [what it keeps](resync-spreads-a-lost-chunk.md) for a whole chunk. It keeps nothing if the chunk's
  last write is newer than the commit that it knows, or if a missed truncate ends below the chunk's end.
- **Possible fix, not attempted.** Keep each extent whose own version is committed, below the smallest size of the missed truncates.
  The primary would have to send that size, and references would need versions of their own.
- **Workaround.** Repair [replicas that differ](../docs/troubleshooting.md#replicas-that-differ) before writing to their files.
- **Tests.** `BackupKeepsLostBytesBesideAWriteWhoseCommitItMissed` and `BackupKeepsLostBytesBelowATruncateInTheirChunk` are
  expected to fail.
