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
- **Open.** A reviewer, a model, showed on real processes that an extent stays unreadable if its only intact copy is in an older
  version of the chunk, on a server that missed a write. That takes corruption on two servers at once. No fix was attempted: nothing
  records whether the missed writes covered the extent, and [equal checksums prove too little](corrupt-chunk-in-a-group-of-two.md).
  `ScatteredDamageTest.RepairUsesAnIntactExtentOfAnOlderChunkVersion` is expected to fail.
