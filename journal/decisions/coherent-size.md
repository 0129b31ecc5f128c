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

## Modification time

The primary stamped a flush with its own clock, so the time moved after the last write. The flush now carries the client's
time. Stored times only rise, so one client with a clock in the future would freeze them. The primary therefore ignores a time
that is over 1 s ahead.

## Growth

Raising the size commutes with every write, so `fallocate` skips the freeze. `ftruncate` cannot, even when it grows the file:
another node may have unsaved bytes beyond the new size. It now freezes only those bytes and the size.

[Holes and the end of the file](tail-lease.md) describes how a file's only writer avoids these queries.
