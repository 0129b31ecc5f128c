# The repair of a corrupt chunk copied the holes of a differing replica

- **Found by** a review by a model, while it listed the [proofs for deletions](../../decisions/deletion-proofs-in-servers.md).
- **Symptom.** One replica alone had some bytes of a chunk, and another extent of that chunk became corrupt. The repair erased those bytes, and the next scrub their finding.
- **Cause.** Repair assumed that a chunk's version determines its content. Replicas that differ can have the same version.
- **Fix.** Local bytes that the fetched copy lacks count as corrupt in it, so the existing merge with the local copy keeps them.
- **Test.** `LastIntactCopyTest.RepairOfACorruptChunkKeepsTheBytesThatItsSourceLacks`, with the rule `D2.repair`.
- **Cost.** One listing of the chunk's index row for each fetched copy.
