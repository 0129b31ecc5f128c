# A truncate during a resync made a backup drop a lost reference

- **Found by** a developer, a model, as an open case of [another fix](resync-drops-bytes-of-a-changed-chunk.md).
- **Symptom.** A primary lacked a chunk, and a truncate cropped that chunk during a backup's resync. That resync or the next one
  deleted the backup's remaining references in it.
- **Cause.** The truncate gave the chunk the version `(0, 1)` (R5). Only the chunk's version shows that a reference or an extent of
  0.2.0 is committed.
- **Fix.** A cropped chunk whose version was no newer than the backup's known commit gets `(0, 2)`. That counts as committed, also
  after a restart, but is no evidence against a truncate and no source for a repair.
- **Tests.** `BackupKeepsALostReferenceThatATruncateCrops` and `BackupKeepsACroppedReferenceAfterAnInterruptedResync` failed without the fix.
- **Cost.** One more reserved version.
