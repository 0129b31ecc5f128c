# Fast overwrites purged the trash

- **Found by** the script of [the absent backup](../stripes/absent-backup-stops-collection.md), which still lost its deleted file in two of three runs after that fix.
- **Symptom.** Live data took under a tenth of the capacity, yet the trash was purged because space was short.
- **Cause.** An overwritten stripe is used space during the collector's grace time of 3 s. The purger saw only the disks' free bytes.
- **Fix.** The purger subtracts the bytes collected in the last 10 s from the shortage, as it does with its own purges. Before the first collection
  that figure is 0, so a new shortage also waits for up to 8 s while a coordinator reports that it is reclaiming.
- **Test.** `TrashCollectionTest`, with the rules `M9.collected` and `M9.reclaiming`.
- **Cost.** Beside overwrites a purge starts up to 8 s later. A writer that uses up the whole reserve in that time may get `ENOSPC` before the purge has returned space. That was not measured.

| Rejected | Why |
|---|---|
| No purge while a set is reclaiming | One program that keeps overwriting would keep the trash while others get `ENOSPC` |
| Only the delay | Sustained overwrites outlast any delay |
| Report the dead bytes | The collector learns them only when it checks a stripe, after the grace time |
