# Overwrites filled the disks while one server was down

- **Found by** an independent reviewer of [the check of the backups](collection-of-a-stripe-that-backups-refer-to.md), a model.
- **Symptom.** With one of six servers down, a program rewrote a 200 MiB file. The old stripes stayed and filled the disks.
- **Cause.** The collector waited for every holder that was down and not out, although only 0.2.0 leaves a primary without a chunk.
- **Fix.** In a file with spans, which 0.2.0 has never stored, it asks only the running backups.
- **Test.** `AbsentBackupDelaysNoCollectionInAFileWithSpans`. `CollectionWaitsForTheOnlyBackupWithAReference` now uses a file without spans.
- **Limit.** Files without spans still free no space during such an outage.

**Closed in 0.4.0.** The wait is needed only while 0.2.0 may have left the replicas different. Each group now records whether a scrub has
compared every page on all its replicas, and starts such a scrub by itself. The primary's answer to a Close carries that fact, unless
the file has a finding. The collector then skips absent backups, and still asks the running ones.

| Option | Why not |
|---|---|
| Never wait for an absent backup | It deletes the stripe in `UnverifiedGroupTest`, where only that backup has the reference |
| Mark the files that are created after the upgrade | Older files would wait for good, and every layout would need a field |
| Record the comparison in the map | It needs a report and a transaction for each group. The members store the scrub's state already |

A server that has been down since the upgrade still delays old files without spans until it returns or is replaced, because it may have the only reference.

A tester's script overwrites 48 MiB forty times on five running disks of 400 MiB. No write waited or failed. At about 135 MiB/s the free space levelled off
near 200 MiB and the trash stayed. In two faster runs the trash was still purged, as it was for a file with spans, also under 0.3.0.
The likely cause is that the stripes of the collector's 3 s of grace count as used space. That [has its own fix](../space/overwrites-purge-the-trash.md).
