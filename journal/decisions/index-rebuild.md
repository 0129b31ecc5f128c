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

## Details of the design

These describe commit cb35149c.

### Damaged files

Within the fault model no case needs an operator. A loss while another server of a
group stays away is beyond it, and waits for `accept-loss`. No case is helped by emptying the data directory.

| Damage | Found | Reaction |
|---|---|---|
| RocksDB is missing, corrupt or out of date | At the start, by any access, or by a background check | It is rebuilt from the journal, exactly and without the replicas. Accesses wait. |
| The journal is missing or corrupt | By the background check, which takes at most 0.1% of the time | A new snapshot is written from RocksDB. |
| One file of an archive is missing or corrupt | By a read; if missing, by the background check; otherwise by that check's turn, one archive each time | It is rebuilt from the other 16. |
| A segment is missing, short or has a corrupt extent | At the start, by a read, or by a check of 4,096 files a second | Its chunks are repaired from the replicas, and its fragments from the rest of their stripes. Until then `damaged_segments` counts it, and `seamfs status` reports a problem. |
| Frames after the checkpoint are missing or unusable | At the start | A loss. The store keeps the state before the first such frame. |
| Up to 32 blocks after the checkpoint are unreadable | At the start | They count as corrupt. One that may hold a part of the last frame is a loss too. With more, the disk has failed and the store does not start. |
| RocksDB and the journal are both damaged, or two files of one archive | As above | A loss. The store is empty. A running store stops first, and continues at the server's next start. A lost archive may be found only after a start. |

After a **loss** the disk gets a new ID, so that it is no evidence of what its groups held, and the
other servers refill it. The unusable files stay in `damaged/`. Delete them only after `seamfs status`
exits with 0. If they leave too little space for the refill, drain the server. A running store also
stops if the `segments` directory itself disappears, and recovers at its next start.
