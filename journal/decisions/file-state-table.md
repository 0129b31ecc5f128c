# The state of files outside the snapshot

## Problem

Each scattered deletion added 8 to 10 bytes to the snapshot, which travels in one frame of 32 MiB. Every target serialized all of it for
each save, up to twice a second, and kept the tombstones as ranges in several copies.

## Options

| Question | Chosen | Rejected, by reasoning and not by measurement |
|---|---|---|
| Representation | Bitmaps in immutable pages of 1,024 inodes, which the targets of a server share. Wholly deleted pages are ranges | Ranges take 16 bytes per scattered deletion in each target. Bitmaps alone grow with files that were deleted in order |
| What a server lacks | Sections whose digests differ | Pages above the server's revision. That needs a revision in every record, also in empty ones, and is wrong after a recovery |
| Transfer | The leader sends sections, and forwards the changes meanwhile | The server asks until little differs. Under scattered changes that never ends |
| Order with the map | Changes stay in the map's updates, and the table stays a member of `ClusterMap` | A second stream, for which M4, M5, M8 and R8 would each need a revision to wait for |
| On a disk | One log for the map and the table | Two files, which a crash leaves at different revisions |
| Deletions at a start | One pass over the stored files with the table as a predicate | Handing all ranges to the store, which keeps them. Expiring tombstones, which a disk that returns late would miss |

Truncations and reservations stay in the snapshot. Running calls bound the first, and a limit of 20,000 the second.

## Measurements

`bench/deletions.py`: six servers, `dev` preset, tmpfs, four cores of a busy machine, one run. The 5 million tombstones come from an edited backup.

| | Before them | With them |
|---|---|---|
| Full restart, until a file is read | 3.6 s | 3.7 s |
| CPU time of the managers for 2,000 further deletions | 1.50 s | 1.25 s |
| The same, of a server | 0.28 s | 0.21 s |
| `metadata/state` | 18 kB | 1.36 MB |
| A server's anonymous memory | 73 MiB | 82 MiB |

A recovery took 6.3 s with the tombstones in its source, and 16.4 s with them only on the disks. The second includes the 10 s of an inexact recovery.

## Left open

- A new server process gets the whole table, although its disks have most of it.
- A running server expands all tombstones that it has missed into ranges.
- The digests of 256 sections are coarse for a table of hundreds of megabytes, as with tens of millions of seals.

## Details of the design

These describe commit cb35149c.

### The state of files

Tombstones, marks, seals and loss limits accumulate with the files, so no snapshot has them. `FileStateTable` keeps them in pages of
1,024 inodes, and a change costs one page. A wholly deleted page takes no space. Pages are dealt round-robin to 256 sections, each with a digest of its contents.
Changes travel in the map's updates, in one order with everything else. Running truncations and the at most 20,000 reservations stay in the snapshot.

1. A server's heartbeats on a new connection carry its digests. The leader sends the sections that differ, and every change meanwhile.
2. The leader registers the server once at most 2 MiB remain. The rest precedes the snapshot.
3. The server switches to the new table and the snapshot together, if the snapshot's digest matches (M13). Otherwise it reconnects.
4. Each disk saves the table, and then deletes the files with new tombstones. After a start it checks all its files instead, so it may have been away for any time.

A manager failover therefore sends no page, and a new process gets all. `bench/deletions.py` measures 5 million scattered deletions.
