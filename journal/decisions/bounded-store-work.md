# Bounded work in the store

## Problem

Overwriting every other 4 bytes of a 32 MiB file stalled all clients for minutes, also after a
restart. Truncating a file of 1.9 million chunks to a tenth got healthy servers marked down. A survey
got `ENOSPC` at two thirds full. The causes were found by reading:

- A chunk was one index row, here of 262,144 extents, which each checkpoint encoded whole.
- Each 4-byte remainder of a 64 KiB extent verified the checksum of all 64 KiB: 8 GiB for one chunk.
- Only payload counted as live, so a segment of tiny extents looked empty. Its copy looked emptier.
- A truncate erased its chunks, and a group deletion its files, before it returned.
- Compaction ignored segments more than half full until the disk was nearly full, and writes were
  refused while it ran.

## Decisions

| Subject | Chosen | Rejected, and not built |
|---|---|---|
| Fragmented chunks | One row for each 16 KiB page | Rewriting the chunk as large extents: impossible with holes or with two writers |
| Truncate | A new file ID for the chunks beyond the new end | A generation in each chunk row: scans would skip any number of stale rows |
| Index reads | Probe, load on a worker, repeat | The whole index in memory: about 1 GB for each TB. Asynchronous queries everywhere: the primary needs a chunk's version in the event in which it orders a write |
| Waiting for space | The store queues the write | A third state in the replication protocol. Delaying only the acknowledgement, which lets writes in flight use up the reserve |
| Start of compaction | A segment emptier than the disk | Another fixed threshold |

## Results

Three servers on one busy machine, built with -O1, one run for each figure. The figure is the longest fsync of
another client, which is 0.01 to 0.03 s when idle. The changes were measured only together.

| Case | Longest fsync |
|---|---|
| Fragmenting 32 MiB with 4-byte writes | 0.05 s; 0.18 s at a load average of 300 |
| Truncating 1.9 million chunks to a tenth | 0.02 s |
| Reading the fragmented file after a restart | 0.11 s |
| The same with 1-byte writes, a million extents in each chunk | 0.66 s |
| Copying a file of 1-byte extents and 1-byte holes to an empty server | 1.44 s; 1.29 s once copies were paced like reads |

The probe costs about 0.15 µs for each append: `store_benchmark write` of a million 16-byte records
took 0.77 to 0.84 s of user time before, and 0.94 to 1.01 s after, in three alternating runs.

## Limits

A read, copy or replacement of a whole chunk still has steps that handle all of its extents. Recovery
reads the index under the lock of its own disk, which does not serve yet.

## Details of the design

These describe commit cb35149c.

### Work under the runtime lock

After recovery, the index is read from disk only on worker threads. An operation first runs its
queries as a **probe**, which sees only what is in memory. After a miss it waits for the rows, and
the later appends and reads of its group wait behind it. Callers of the store's synchronous queries
do the same through `Store::query_or_load`.

A background step visits at most 128 chunks or 4,096 extents. A read of a fragmented chunk also takes
such steps, and joins adjacent extents of one writer. These reads are admitted at a million extents a
second, while other reads pass them. The largest single step handles one chunk's extents.
