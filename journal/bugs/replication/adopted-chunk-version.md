# Replicas diverged after a primary adopted a newer chunk version

- **Found by** an independent reviewer of the code, a model, as a lead. Shown in a simulated cluster, not on real processes.
- **Symptom.** After a failover, a group was fully replicated while one backup had other bytes in a chunk than the primary. A later
  failover would have reverted bytes that a client had read.
- **Cause.** A new primary may repair a corrupt chunk from a holder that has it with an uncommitted write. That changes the chunk
  without a mutation. It was allowed until the marker was committed, so a backup that streamed already, or that was attached
  later and got only the tail, kept the older version.
- **Fix.** A primary adopts a version only before its first stream. It then clears its tail and restarts all resyncs, as it does
  after dropping a chunk.
- **Wrong guess.** A first test held the marker back from the backup. It passed, because the next primary then resynced that backup.
- **Test.** `NewerChunkTest`, whose two cases failed without the fix.
- **Cost.** Each adoption restarts the resyncs of its group.
