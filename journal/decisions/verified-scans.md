# Verified index scans

## Problem

In RocksDB 7.8, a scan with `kBlockCacheTier` can stop reading a level at an uncached table file and still return OK. A resync sent
such a listing, and the backup deleted what it lacked. No test saw it: the simulator has a `std::map` in place of RocksDB, and no
real test filled a second table file. `ignore_range_deletions` cures this instance. But truncation, fragment listings, `recover`,
the loading of segment usage and the journal's snapshots also took a short scan for a complete one.

## Options

| Option | Verdict |
|---|---|
| No cache-only scans | Removes one cause, and still trusts the iterator. Not built. |
| A sentinel key that each scan must reach | My first idea, and wrong: another level supplies the sentinel while rows in the middle are missing. |
| A count for each file | Checks only a whole listing, not a page or a truncate. Used at the end of a resync, where the count already existed. |
| A radix tree of the keys | About eight more rows for each small file. Not built. |
| A linked list of buckets of up to 256 keys, read by point lookups | Chosen. It lies below every caller, and the commit thread maintains it. |

It costs a snapshot, a seek and a few lookups for each scan, and one lookup for each changed bucket of a checkpoint. I did not time
that separately. Point lookups are still trusted. The periodic export checks them indirectly, and so does the scrub.

Replication has its own checks, which do not depend on the directory: a backup requests what a listing lacks instead of deleting
it, and file totals must match before it becomes exact. If they still differ after a whole copy, the member stays out of sync. That
can keep a group from serving until the file is deleted, which I preferred to a replica that is known to be wrong.

## What each layer catches

With `ignore_range_deletions` off:

| Test | Without the directory | With it |
|---|---|---|
| 8,000 random scans of one database | Wrong rows | 7 scans rejected, all results right |
| Property test on RocksDB and files | A chunk list differs from the model | 29 scans rejected, the model matches |
| Fault campaign with tiny thresholds, one run | Fails: the scrub logs 733 differing chunks. No byte was lost, unlike in 0.2.0 | Not run |

## Checks without a test

I disabled 24 checks of the store and of replication in turn, and ran `store_test` (without its slow disk tests) or
`replication_test`. Eleven went unnoticed: a frame's nonce, address and record checksum; early release of a segment that replay
needs; a deletion that overtakes queued reads; missing newest segments; an index that is several checkpoints old; deleting a surplus
copy of a degraded group; a truncate during a resync's read; merging a write into an outdated chunk; and serving a chunk of version
(0, 1) to a repair. The first ten now fail a test. The last is redundant, because the receiver compares versions.

The first run seemed to catch all five checks of replication, only because the unmodified suite failed too.

## Scrub

The replicas are compared at different versions, and chunks written in between are skipped. Comparing at one point of the stream
would have made commits wait for a backup's cold index. Differences are reported and not repaired, because 0.2.0 could both lose a
chunk and keep a truncated one.

The check of references at once found a simulated set that counted as repaired although a 1+2 stripe had no fragment on any member:
two holders were out and the third had an old disk. Since those disks may return, the scrub reports nothing while as many targets are
down as a stripe has parity fragments.

## Start and cold reads

The index now opens within `Store::open()`. During a rebuild of 38 s, the server's other disk was up after 3 s.

A fragment read loads its index row before it enters the group's queue. With 200 µs for each index read and 9,300 cold reads a second,
another file's median fsync took 42 ms, against 39 ms with a cached index (tmpfs, a busy machine, one run).

## A whole survey's index

`bench/large_index.py --processes 6` ran once, with four servers on one virtual disk and 32 cores at a load average above 100. It had
42.5 million inline records of 8 bytes at a stride of 47,008, and a million names. Each server's index took 571 MiB, against a block
cache of 58 MiB. Every record and name was right.

| Step | Seconds |
|---|---|
| Write the records; create the names, concurrently | 427; 563 |
| Restart four servers in turn | 93 |
| Replace one disk | 1,130 |
| Verify | 351 |
| Truncate to half | 0.4 |
| Recover the metadata after the loss of etcd | 85 |
| Verify | 181 |

The replacement is slow because each inline chunk is one step of a resync, however few bytes it has. The run was not designed to
cover references or fragments.

## Details of the design

These describe commit cb35149c.

### Scrub

When a target starts a scrub, it also checks each group that it leads, in pages of up to 128 chunks every 20 ms. Commits do not wait.
A primary also starts one by itself, until some scrub has compared every page on all replicas, because 0.2.0 can have left differences.

- The backups return each chunk's version and a digest of its written ranges, writers and stripes. Chunks that were written
  meanwhile are skipped.
- For each stripe that the page refers to and that it has not just found, the primary asks its holder, and if necessary the whole set, for a fragment. It reports
  nothing while absent disks could have the stripe.

`ChunkMerger` repairs each chunk that differs (D6). It asks the streaming backups for the chunk, at one point of the stream. These
copies have applied the same mutations, so their extents are current. It submits their union as a write that keeps the extents' versions,
without the ranges that clients have changed meanwhile. Unverified extents are left out, and so are those of formats 1 to 3, which
may be remains of a truncate. Nothing is restored to a primary without any state of the file, which may have skipped a truncate. What still differs is a finding, and is left to the operator.

Every member stores the position and the findings: up to 8 ranges in each of 256 files. Further files are covered whole, as up to 2,048 ranges of inodes,
and a scrub lists them once there is room. `seamfs status`
names the files and exits with 1, until they are deleted or a later scrub finds them consistent. While bytes are missing, each backup that
begins to stream starts a scrub at the first of them.

A backup names its findings when it is attached, and the primary adopts them, so that they outlast a handover. If the backup needs a
resync, the findings of that resync count instead. A scrub clears no finding unless it has compared three copies and every holder that is not out is attached, and none of a member that is still in its resync.

### Key directory

Keys that differ only in their last byte form a **bucket**. For each, RocksDB has a row under `~` and their common bytes, with
the last bytes and the key of the next bucket. Every scan and every snapshot is compared with this chain, which is read by point
lookups. After a mismatch, a scan of the cache is repeated from disk, and a scan from disk makes the store rebuild RocksDB.

The directory is not in the journal. The key `}` holds 1 plus the checkpoint that it reflects. If that is missing or old,
as after an upgrade, the start builds the directory from all rows.
