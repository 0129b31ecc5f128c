# Overwrites filled the disks while one server was down

- **Found by** an independent reviewer of [the check of the backups](collection-of-a-stripe-that-backups-refer-to.md), a model.
- **Symptom.** With one of six servers down, a program rewrote a 200 MiB file. The old stripes stayed and filled the disks.
- **Cause.** The collector waited for every holder that was down and not out, although only 0.2.0 leaves a primary without a chunk.
- **Fix.** In a file with spans, which 0.2.0 has never stored, it asks only the running backups.
- **Test.** `AbsentBackupDelaysNoCollectionInAFileWithSpans`. `CollectionWaitsForTheOnlyBackupWithAReference` now uses a file without spans.
- **Limit.** Files without spans still free no space during such an outage.
