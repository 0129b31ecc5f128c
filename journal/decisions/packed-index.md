# A packed index

## Problem

A survey's index took 240 to 260 bytes for each record of 47,008, counting three members, the fragments' rows and the journals.
At 2 PB that is over 10 TB. The goal was 30 bytes, with four members.

A stripe of 32 records has 14 fragments, so a record has 0.44 fragment rows. Checksums cannot be compressed, and set the floor
(calculated):

| Bytes for each record | One copy | With the journal |
|---|---|---|
| The references' checksums, in four members | 16.7 | 33 to 50 |
| The checksums of the fragments' extents | 7.2 | 14 to 22 |
| The segments' chunk lists, 7 bytes for each fragment | 3.1 | 6 to 9 |

No encoding reaches 30 while the journal is a copy, nor while both kinds of checksum stay.

## Where to pack

| Option | Verdict |
|---|---|
| Blocks in the catalog, as `ChunkTable`'s second table | Every query, probe and erasure would have two cases. Not built. |
| **A layer that implements `Index`** | The catalog is unchanged, and the simulator runs the layer over its in-memory index. |
| Blocks of a fixed range of indexes | A column has 1 to 3 of each 45 chunks and a span has all, so no range suits both. Not built. |
| Strided runs of references | They need one stride and one record size. Not built. |
| **A range coder with predictions** | One function describes the format for both directions, so it is exact for any input. |

## The journal

It exists so that the loss of `index/` on every server at once, by one script or one RocksDB bug, loses nothing
([index-rebuild.md](index-rebuild.md)). RocksDB in turn replaces a damaged journal. Surviving the loss of either whole takes two copies,
unless the bytes are in a third place.

| Option | Verdict |
|---|---|
| The journal holds parity of RocksDB's files | Does not survive the loss of `index/`. |
| Blocks only in the journal, or as payload in the log | One bad sector would cost the disk's whole index, or need `EIO` from queries that cannot fail. |
| **Archives of 16 files and their XOR, with pointers in both** | 6% more. Any damage to RocksDB, or any to the journal, is repaired as before, together with any damage to one file of each archive. |

The new way to lose a disk's index is damage to two files of one archive. Like damage to one file of RocksDB and one of the journal, it gives
the disk a new identity and never a hole.

## Checksums

A reference keeps the writer's checksum, which is what makes P8 end to end. One checksum for each fragment would save 12 bytes more,
but changes the stripe format and every reader, and the goal does not need it.

A fragment's checksums were already in its frame's records, but up to 2 MiB from the bytes, and the manifest lacks those of parity.
A trailer of 4 bytes after each extent comes with the same disk read. It moves 7.2 bytes for each record from the index into the log, where they are
stored once and take no memory.

## Results

`index_size`, 42.5 million records, on a busy machine. It runs the production store for one group and one target, and scales the sizes.

| Writers, layout | References, four members | Fragments | Bytes for each record |
|---|---|---|---|
| 1,000, 32 columns | 21.4 | 4.3 | 25.7 |
| 400, 16 columns | 21.2 | 4.2 | 25.4 |
| 400, spans of 8 groups | 20.8 | 4.1 | 25.0 |

By calculation from the first row, the total would be 33 without the trailers, and at least 48 without the archives.

| CPU microseconds for each chunk, cold, three runs | References | Fragments |
|---|---|---|
| Listing of versions | 0.8 to 1.1 | 0.8 to 1.0 |
| Lookups in ascending order | 15 to 21 | 6 to 9 |
| Lookups in random order | 460 to 720 | 110 to 170 |

## Costs

The same benchmark with 21 million records, with and without packing, three times each (`-O1`, a busy machine):

| | Without | With |
|---|---|---|
| Bytes for each record | 295 | 25.7 |
| CPU seconds of the index's background threads | 3.0, 2.6, 2.7 | 4.3, 4.5, 4.9 |
| Listing of references, µs for each chunk | 5.7, 4.8, 3.0 | 1.1, 0.9, 1.0 |
| Ascending lookups of references, µs | 13, 11, 8 | 22, 18, 19 |
| Random lookups of references, µs | 14, 12, 9 | 587, 397, 531 |

Scaled to the whole cluster, packing adds about 9 µs for each record, or 0.2 core-seconds for each GB, none of it under the runtime lock.
The profile is flat: a quarter each for encoding and for the decoding that verifies it. The benchmark writes in seconds what a survey writes in
minutes, so it understates the compactions and snapshots of loose rows that packing saves. A survey's own CPU was not compared.

On 16 real servers with groups of three (tmpfs), 170,000 records took 267 bytes each right after the survey, and 27 two minutes later. In another run the
index of two servers was still not idle after 70 s, and the total was 72. An index that is never idle keeps up to 4 MiB each of unarchived
blocks and of journal, and RocksDB's dead rows.

## Resync

After a restart, a group that had missed one write listed all its chunks. Comparing versions of writes and truncates would have needed a
proof for every way in which a copy can be inexact. The store instead keeps the sum of a hash of each chunk's index and version, and a page
carries it for the file in which it ends. Equal sums mean equal listings, whatever the history. A file of formats 1 to 3 has no sum and is still listed.

The last resort of a resync looked up every chunk index, and gave up beyond 16 TiB. For 180 TB that would be 172 million lookups. It now takes only
the buckets of 256 indexes that have a listed chunk, since the key directory's point lookups show the others to be absent.

## What went wrong on the way

- The archiver counted a commit's bytes before the commit. A pass in between reset the count, saw no rows, and never ran again.
- With the simulator's cache of 4 KiB for decoded blocks, a resync sent 168 messages instead of under 30. A page relies on a decoded block
  staying cached for one round, so that test now has a cache of 16 MiB.

## Details of the design

These describe commit cb35149c.

### Packed rows

`PackedIndex` lies between the catalog and RocksDB, and shows every chunk as a row. Once a region has been idle for 15 s, or has kept
changing for 3 minutes, a worker thread packs its rows of references and fragments into **blocks** of 4,096 or 1,024 extents.
A block has any ascending indexes of one file ID, or of one session's stripes. Rows that begin with inline bytes, paged rows, and
references of formats 2 and 3 stay **loose**. Old fragments are packed once their region changes.

- A range coder (`block_codec.cc`) codes each field by a prediction from the same writer's previous extent. It is exact for any
  extents and versions, and each block is decoded and compared before its rows are erased.
- A loose row shadows the block, and an erasure leaves a tombstone. The block is rewritten when those waste 1/16 of its size.
- One commit adds blocks and erases their rows, except those that a checkpoint has changed meanwhile. A read takes the loose rows
  first and the blocks second. A block whose `K` row is missing fails the store (D1).
- Only worker threads decode. Indexes and versions come first in a block, so that resync and fragment listings decode no extent.

Blocks and `R` rows then move into an **archive**, once there are 4 MiB of them or the index is idle. RocksDB and the journal keep a pointer with
a CRC32C, so the disk has them once. An archive is 16 files and their XOR. It is rewritten when 1/16 of it is dead. An idle index also
compacts RocksDB and writes a snapshot.

`index_size` measures an idle survey of 42.5 million records from 1,000 writers, in 32 columns and as stripes of 11 + 3:

| Bytes for each record | Archives | RocksDB | Journal |
|---|---|---|---|
| References, four members | 21.2, of which 16.7 are checksums | 0.1 | 0.1 |
| Fragments | 3.6 | 0.5 | 0.2 |

The stripes' manifests are data in the log, and take about 225 more. A lookup that decodes a block takes 0.5 ms of CPU, or 0.1 ms for a fragment.
