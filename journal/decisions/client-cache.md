# Client cache: extents instead of pages

## Problem

The first design had 4 KiB pages, each with a valid and a dirty byte-range set. A 47,008-byte record
touches 12 or 13 pages and shares the first and the last with other nodes. The page cache faults that
we must rule out (a flush padded or cropped to a page, a stale rest of a page) all come from the
difference between the unit that is cached and the unit that is written.

## Options

Only the extent cache was built, so this comparison is by counting, not by measurement.

| Per record | Pages | Extents of immutable buffers |
|---|---|---|
| Index and range-set updates | 12 or 13 pages, two sets each | 1 (2 across a chunk boundary) |
| Copy on write | Under the lock, into pages that a flush may be reading | Before the lock |
| Copy on flush | A second one, or page versions, to keep the flush immutable (C2, C3) | None |
| Checksum | At flush time | With the copy, while the bytes are in the CPU cache |
| Small overwrite | In place | Splits an extent and checksums the remainders, up to 64 KiB |
| Memory accounting | Page count | A slice pins its allocation, so each slice holds the charge for it |

With extents, C3 needs no version: an acknowledgement erases from the in-flight layer, and a rewrite
is in the dirty layer. We accept the dearer small overwrite.

A header and its samples are merged without a copy. One wire extent may span several buffers, and its
checksum is extended over the second. Only adjacent writes that total at most 2 KiB are copied together.

## A write enters the cache whole

Copying each chunk's piece in as its lease arrives would be simpler, but a reader could then see the
head of a record while the tail does not exist anywhere. So a write waits for all its leases and pins
the ascending prefix that it holds. Ascending order rules out deadlock between writers, but not with a
truncation, which revokes everything and grants nothing. Pins therefore end at once on a revoke that
spans chunks, and otherwise on a timeout that doubles.

## Holes: three wrong guesses

The simulator found each of these as "zeros where the file never had a hole" or as missing bytes.

| Guess | Counterexample | Seeds failing |
|---|---|---|
| A hole below data in one reply needs no size, and a size before and after a hole is enough | The hole's write returned during the read, before the data's write began. Or: size, truncate, hole, write, size | 34 of 20,000 |
| The size may include this client's unsaved bytes | They were truncated while the query waited, yet the reply's revision was from after the truncation | 20 of 8,750 |
| Saving only the last unsaved byte before the query is enough | That flush failed with `ENOSPC`, and the read ended below other dirty bytes | 2 of 20,000 |

A read that returns zeros now takes four round trips, two of them to every server. A read that finds
all its bytes still takes one.

## Details of the design

These describe commit cb35149c.

### Cache

The cache holds byte-exact extents of immutable buffers in four layers: dirty, in flight, refused and clean.
A write is copied once, before the runtime lock is taken. A flush copies nothing. Acknowledged bytes
are dropped, except under a [tail lease](tail-lease.md#a-writers-own-reads).

`cache_bytes` covers each allocation that a cached slice keeps alive, 512 bytes per extent, and
read-ahead in flight. When it is reached, clean bytes are evicted, oldest first, and then writes wait
in order for flushes. A write larger than the whole cache is admitted alone. The bytes of a blocked
write and the result of a running read belong to the caller and are not counted. A write that waits for a lease
keeps the memory that it has reserved (C6).
