# The store's log and index

## Problem

The store applies a mutation before it is durable, must tell a torn tail from bit rot, and must
delete or reopen a 2 TB file without work in proportion to it under the runtime lock.

## Decisions

- **Records follow the payloads in a frame.** An extent's address is then known when it is appended,
  and the extent map can point to it at once.
- **Each header carries a durability watermark.** With several writes in progress, an intact frame
  after a damaged one is normal, so "valid data follows" does not prove corruption. A watermark
  above the damaged frame does.
- **Recovery never continues a segment.** It commits a checkpoint that starts a new one, so frames
  beyond a torn one cannot come back after a second crash. Each restart leaves one partial segment
  for compaction.
- **Chunks are keyed by a private file ID.** Deletion drops the reference and erases the chunks later.
  RocksDB's `DeleteRange` would not tell which segments lose live bytes.
- **Compaction reads a reverse map in the index,** not the segment's own records. It then reads only
  live bytes, and a rotten header cannot strand a segment. Replay ignores relocations, because the
  source is kept until a checkpoint has them.
- **Segments can be freed without a checkpoint.** Otherwise a full disk deadlocks: the checkpoint
  waits for frames, which wait for a segment, which waits for the checkpoint.
- **A hash table indexes the row cache.** Lookups in the ordered map alone were 2.5% of a server's
  CPU samples in a survey, all under the lock.

## Measured

On a busy machine, one run, with 42.5 million 16-byte extents in 1.9 million chunks (the commands are
[below](#tests-and-benchmark)):

| | |
|---|---|
| Index size | 809 MiB, 20 bytes for each extent |
| Peak memory while writing, without the payload cache | 295 MiB |
| Restart, after dropping the files from the page cache | 0.95 s, 167 MiB |
| Background deletion, with 0.5 ms between steps | 24 s |

The deletion held the lock most of that time, so its steps are now 2 ms apart. The segment table in
this run is far smaller than with 2 TB of payload, which has 60,000 files to list.

## Cold reads

A chunk of an interleaved survey has 22 records from 22 writers, which arrived at different times, so
merging neighbours in the log rarely applies: 2.4 GB took 53,000 disk reads, one for each record.
Four readers of a restarted cluster, one run, load 80 to 90:

| | GB/s | Of fio's random 48 KiB reads (1.32) | Of fio's sequential 1 MiB reads (2.30) |
|---|---|---|---|
| Batched gathers | 0.99 | 0.75 | |
| Sequential | 1.10 | 0.84 | 0.48 |

Closing the sequential gap needs the chunks rewritten in file order, which doubles the bytes written
during a survey. It could run when the disk is idle, and was not built.

## A full disk aborted the server

A fault test that kept refilling the file system hit an assertion in Debian's RocksDB 7.8: its info
log appends to a file writer that has already failed. The store's own test had kept the disk full for
one second, less than the log's flush interval. The index now has a logger that writes no file, and
the test reproduces the abort without it.

## Details of the design

These describe commit cb35149c.

### The data directory

Each data directory holds one log-structured store. Every mutation is appended once to a log of
segment files, and that log is the data. RocksDB holds the extent maps that point into it. The
segment log is also their write-ahead log, so RocksDB's own is off. The store keeps the replicas of groups
and the [fragments of stripes](../../docs/internals/stripes.md#format) alike, as chunks.

```
identity.toml                    format version, cluster, server, disk index and disk ID
segments/000000000017.segment    32 MiB, preallocated
segments/000000000009.free       a dead segment that waits for reuse
segments/000000000040.snapshot   the index journal: all rows at checkpoint 40,
segments/000000000041.commit     and the changes of each later checkpoint
segments/000000003800.archive    piece 0 of archive 38: packed blocks, with parity
index/                           RocksDB, and a 16 MiB file named reserve
metadata/                        the cluster map and the metadata backup
damaged/1/                       files that the store could not use, if any
```

A server locks its directories with `flock` and formats those that are missing or empty. It refuses
another cluster's or server's directory and a newer format. Each directory is one target. A new
directory gets its position in `data_directories` as its `disk_index`, or else the lowest free index.
The store is tested on ext4, XFS and tmpfs.

### Recovery

Recovery replays the frames after the checkpoint in sequence, writes a new checkpoint and continues
in a new segment. Its time depends on the last checkpoint's age, not on the stored data. A rebuild of RocksDB has no
timeout, and the server's other disks serve meanwhile.

| Damaged part of a frame | Above every watermark | At or below a watermark |
|---|---|---|
| Payload | Torn write: the log ends before it | The frame is applied. Reading that extent fails and starts a repair |
| Header or records | Torn write: the log ends before it | A loss, as described below |

After 100 ms without writes, an empty frame records the watermark. Damage to the frames of the last
100 ms before a crash is indistinguishable from a torn write. Replication covers this like an old
disk: the server is never trusted alone, and another in-sync member has the write. Before the checkpoint, only payload bytes matter.

### Space

- Deleting a file or a group, or truncating more than 128 chunks, only drops a reference. The rows
  are erased in the background, 128 every 2 ms. After such a truncate, the chunks beyond the new end
  form a new **run** with its own file ID.
- A segment without live bytes is freed by the next checkpoint. Its file is reused, or deleted after
  20 s, or at once if less than 4 GiB is free.
- Compaction copies the live bytes of segments that are at most half full, or less full than the
  space that other programs leave, at up to 128 MiB/s. Each extent counts 64 bytes more, for its record. With
  less than twice the reserve free, it takes those up to 90% full, at full speed. The source stays
  until a checkpoint refers to the copies. Corrupt extents are reported and not copied.
- The **reserve** is an eighth of the capacity, at least 64 MiB and at most 1 GiB. With less free
  space, writes wait as long as compaction can free more, and so do the reads of their groups.
  Otherwise writes fail with `ENOSPC`, while reads and deletions continue.
- If another program fills the file system, two spare segments and `index/reserve` keep the store
  running. Once the spare segments are full too, appends wait, and deletions free segments without
  a checkpoint. If that program also takes the space of `index/reserve`, checkpoints retry every
  200 ms, and a restart fails until some space is free.

### Memory

The stores share half of `memory_mib` evenly. Each sets aside 96 MiB for write
buffers and checkpoints. Of the rest, 9/16 cache recent writes, and 1/16 each cache recent reads,
decoded index rows, decoded packed blocks and RocksDB blocks. The rest is left for allocator overhead. A cached extent is
charged for the whole network frame that it keeps alive. Outside the budget, each segment takes
about 80 bytes, which is under 3 MiB for each TB.

### Tests and benchmark

`store_test` compares the store with a byte-array model across random crashes and full disks
(`SEAMFS_STORE_SEED_COUNT` sets the number of seeds), and runs fault and real-disk tests. The comparison also runs on RocksDB and real
files, with table files of 1 KiB and tiny caches. `SEAMFS_TEST_TINY_THRESHOLDS` gives a server the same thresholds, which
`tests/cluster/test_tiny_thresholds.py` uses for restarts and lost disks under load. `bench/large_index.py` takes a cluster
with a survey's index through restarts, a disk replacement, a truncate and a metadata recovery.
`PackedIndexTest` compares blocks and archives with a map across kills and damage (`SEAMFS_INDEX_ROUND_COUNT`).
`segment_parser_fuzzer` covers the parsers. `store_benchmark` runs the store without a network:

```
store_benchmark rewrite DIRECTORY --stores 6 --records 15000     # new, then recycled segments
store_benchmark write DIRECTORY --queue-depth 1 --records 3000   # latency of an idle append
store_benchmark write DIRECTORY --records 42500000 --record-bytes 16 --queue-depth 20000
store_benchmark read DIRECTORY --records 100000 --record-bytes 16   # restart with that index
index_size NEW_DIRECTORY 400 42500000 8 spans                    # writers, records, groups, layout
```
