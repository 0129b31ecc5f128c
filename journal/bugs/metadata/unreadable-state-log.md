# An unreadable state log counted as an empty one

## A foreign disk replaced every file

- **Found by** a tester (a model).
- **Symptom.** One server started on its disk of an earlier installation, with one flipped bit in `metadata/state`. The cluster stopped, status advised `recover`,
  and that gave every file the other installation's bytes (P9).
- **Cause.** A bad frame gave an empty state, so the revision key was 0, and the manager and the recovery took key 0 for their own.
- **Fix.** A disk that has data and no key needs another proof: a map must name its random disk ID. The serving manager uses its own map. A recovery uses the source's,
  the store's and those of the disks with the key, and refuses otherwise, also with `--accept-loss`.
- **Wrong guess.** The first version had no exception. Two existing tests erase every state log after servers have joined, and those disks became unusable. If no disk has a map, `--accept-loss` now uses them, and the refusal states the risk.
- **Rejected.** Refusing every disk with a damaged log: one corrupt sector is within the fault model. Reading the key from later frames or from the backup: many disks have neither.
- **Tests.** `ForeignDiskTest.DiskWithoutAReadableKeyIsNamedWhileOtherDisksServe`, `RecoveryRefusesADiskWithoutAReadableKey`, `OwnDiskWithAnUnreadableStateServes`.
- **Cost.** An own disk that loses its state log and gets a new disk ID in one fault is not used until it is emptied.

## A purged file returned as an empty one

- **Found by** a tester (a model).
- **Symptom.** With the frame of a tombstone damaged on every disk, `recover --from` brought the file back without its bytes, and without a warning.
- **Cause.** The frames before the damage counted as the whole log.
- **Fix.** A disk reports an unreadable rest. If it has seen a revision that no intact disk has, each file of which it could have deleted its part is marked uncertain: its size and holes fail with `EIO`
  until `salvage`. A part that the disk still has disproves a deletion. The command names the disks, and the server logs the damage.
- **Rejected.** Telling a torn write from damage: a flipped length looks like a torn write.
- **Test.** `StateLogDamageTest`.
- **Cost.** In such a recovery, files that were always empty are marked too.
