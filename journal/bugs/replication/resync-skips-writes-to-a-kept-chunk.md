# A resync skipped writes to a chunk that the backup had kept

- **Found by** a developer, a model, who read the resync and then reproduced it in the simulator.
- **Symptom.** A primary lacked a chunk, and a backup [kept](resync-spreads-a-lost-chunk.md) it. Clients saved records in that chunk
  before the resync ended. The backup joined the in-sync set without them.
- **Cause.** The first write named no previous version, so the backup skipped it and all later ones to await a copy (R5). It had
  already had that copy, and it does not compare the totals of a file with kept chunks.
- **Fix.** The backup remembers its kept chunks until the resync ends, and applies a write to one if the primary had no bytes of it.
- **Test.** `BackupAppliesWritesToTheLostChunk` failed without the fix.
- **Cost.** Memory for one ID for each kept chunk, during the resync.
