# Size, modification time and growth

## Problem

A read had another node's unsynced bytes flushed, and a size query did not. So after `H5Fflush` on one node, HDF5 on another
read a superblock that pointed beyond the file's size, and called the file truncated.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Every size query has all writers flush | 400 callbacks per group for each fstat of a survey |
| Ask the writers for their unsaved end | No flush, but the size would fall if that writer crashed |
| Wait for the writers for a limited time | The answer would depend on the load |
| Have the writers flush if a target knows at most three | Chosen |

The lease table counts write leases by session, so a survey's query costs four steps of one map and no message.
`CoherentSizeTest` checks that. With the change, 0 of 100 HDF5 opens fail.

The cost: `stat` and `open` of a file with up to three writers wait up to 10 s if one of them has just died, as reads
already did. `fallocate` through a mount took 10.0 s for that reason, where `seamfs_extend` took 0.2 s.
`survey watch` stood still for those 10 s, so its queries now skip the flush.

## Modification time

The primary stamped a flush with its own clock, so the time moved after the last write. The flush now carries the client's
time. Stored times only rise, so one client with a clock in the future would freeze them. The primary therefore ignores a time
that is over 1 s ahead.

## Growth

Raising the size commutes with every write, so `fallocate` skips the freeze. `ftruncate` cannot, even when it grows the file:
another node may have unsaved bytes beyond the new size. It now freezes only those bytes and the size.

[Holes and the end of the file](tail-lease.md) describes how a file's only writer avoids these queries.

## Details of the design

These describe commit cb35149c.

### File size

A size request covers all groups that one target leads for the file, and the client takes the
maximum over the targets. The target reads its groups' sizes and answers once those mutations are
committed, so a size falls only by a truncation. If at most three sessions have write leases
on the file at that target, the others among them flush first, as for a read (L16). A writer whose file is out of space answers without that.

A flush carries the time of the client's last write, which becomes the modification time. The primary uses its own
clock if that is over 1 s ahead or 5 minutes behind. It also does so if the write is over 1 s older than its contact with the session,
because reads may have missed it. A contact starts with the first message, and again after a gap of 75% of the session timeout.
Renewals carry the primary's clock, and a client that is over 1 s behind all of them sends no time.

One target may answer before a truncation and another after it. Their maximum could be a size that
the file never had, so replies carry revisions by which the client detects this and asks again.

### Truncation

The manager puts a truncation into the cluster map, and moves it on when every group has reported
the phase as complete. While it is in the map, the file's size queries wait, and so do grants and
reads beyond the new size. A seal freezes the whole file, but a size query then has all writers flush instead of waiting.

| Phase | The primary of each group |
|---|---|
| `FREEZING` | Revokes every lease beyond the new size, and accepts flushes until they are all back |
| `APPLYING` | Saves the map on its disk if several groups change, and drops the bytes from the new size on. The group of the first chunk records the size and the modification time. Any other group with nothing to drop writes nothing |
| `DONE` | Resumes the waiting requests |

Nobody can write to frozen bytes, so a new primary can safely repeat either phase. `fallocate` and `seamfs_extend`
only raise the size, so they skip `FREEZING` and nothing waits for them. The first group only revokes
[tail leases](tail-lease.md#a-writers-own-reads) before it applies them, and grants none meanwhile.
