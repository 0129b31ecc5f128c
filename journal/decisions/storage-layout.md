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
in docs/internals/storage.md):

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
