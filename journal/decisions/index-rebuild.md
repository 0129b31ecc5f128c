# Rebuilding a damaged index

## Problem

With the index of all three replicas deleted, each server refused to start and advised emptying its
data directory, which held the only intact copies. A server without any segment file counted as
healthy until a reader or the weekly scrub came by.

## Options

| Option | Result |
|---|---|
| Refill from the replicas | Fails when all indexes are damaged, which one bad script or RocksDB bug does at once. Kept as the last resort. |
| Replay all segments | Wrong. Freed segments held truncates, deletions and group metadata, so truncated bytes would return. Relocation records name no chunk. Not built. |
| The same, with tombstones that compaction carries forward | Exact, but every record kind needs a liveness rule, and a rebuild reads the whole disk: 1.4 hours for 10 TB at 2 GB/s (calculated). Not built. |
| Index rows as log records | They would pin every data segment until the next full snapshot. Not built. |
| A second RocksDB | Fails together with the first. Not built. |
| **A journal of checkpoints in plain files** | Exact, and reads only the size of the index, about 25 bytes for each 47,008-byte record. It knows no row format, so new kinds of extent need nothing. |

The journal costs one more small file and two syncs per checkpoint, on the index thread, and up to
twice the index's space. A store of format 1 writes its first snapshot when it is opened.

## Results

Three servers, 2,000 saved records, the same damage on all three: a deleted index, a deleted
`CURRENT`, a cut `MANIFEST`, a deleted table and a flipped bit each ended with all records verified.
A server restarted without `segments/` had its 94 MB back 18 s later.

## What went wrong on the way

- RocksDB opens a database with a cut `MANIFEST` at an older state without an error. The database
  therefore stores the number of its last checkpoint, which is compared with the journal's.
- "A live segment is missing and the log's first segment does not exist" was first taken for a lost
  tail. Seed 28 of the property test reached that state without any damage: on a full disk, a
  deletion frees segments before a checkpoint. Early release now spares the last live segment.
- A directory with only `identity.toml` looks new. It would have kept its ID and counted as
  evidence, so a store without a checkpoint always renews the ID.
