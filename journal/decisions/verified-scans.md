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
