# Replicas that were damaged in different extents

- **Found by** an independent reviewer of the documents, a model. They listed it as a limit.
- **Symptom.** If every replica of a chunk had a corrupt extent, reads failed with `EIO` and a resync of the group never ended,
  although each byte was intact somewhere.
- **Cause.** A holder answered a fetch only with a whole intact chunk. The store also took all extents of a merged disk read for
  corrupt if one sector was unreadable.
- **Fix.** A holder returns the intact extents and names the corrupt ranges. The repair combines these with the local ones and those
  of earlier attempts, if the chunk versions are equal, and applies later writes to what it has collected. It replaces the chunk only
  when no range is left. After a failed merged read, the store reads each extent alone.
- **Rejected.** Writing each recovered extent back at once: a write needs a version, and only a replacement keeps the old one.
- **Test.** `ScatteredDamageTest`, of which three cases failed without the fix, and
  `LogStoreFaultTest.UnreadableSectorCostsOnlyItsOwnExtent`.
- **Cost.** Two new protocol fields. A holder of 0.2.0 still returns only whole chunks.
- **Limit.** A checksum covers a whole extent of up to 64 KiB, so one that is damaged on all replicas is lost, even in different sectors.

## The only intact copy is in an older version of the chunk

- **Found by** a reviewer, a model, on real processes.
- **Symptom.** An extent that was corrupt on two servers stayed unreadable if the third had missed a write to its chunk.
- **Cause.** Nothing recorded whether the missed writes covered the extent, and
  [equal checksums prove too little](corrupt-chunk-in-a-group-of-two.md).
- **Fix.** The index keeps the version of the mutation that stored each inline extent. A repair takes bytes from any version of the
  chunk if both extents have the same version, or if neither is newer than a commit that both copies know.
- **Test.** `RepairUsesAnIntactExtentOfAnOlderChunkVersion` and the three cases after it, and
  `ExtentKeepsItsVersionAcrossCompactionAndRestart`.
- **Cost.** About 10 bytes for each inline extent in the index on disk. References and fragments are unchanged.
- **Limit.** An extent that 0.2.0 indexed has no version, and counts as new as its chunk. One that a resync or a repair has copied
  counts as new as its chunk was then. If that is after the missed write, the read still fails with `EIO`.
  `RepairUsesAnOlderChunkForAnExtentWithoutItsOwnVersion` is expected to fail.

**Ended in 0.4.0.** In [format 4](../../decisions/disk-format-4.md) a copied extent keeps its version, and an extent of an older format
gets the version of its chunk before the next write.
