# Reserved space

## Problem

An analysis node's `dd` filled the cluster and stopped the acquisition. `fallocate` only compared its range with the free space.
The store is a log and writers choose their disks, so there are no blocks to allocate.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Write filler bytes and delete them as the survey grows | 2 TB take as long as the survey, and nobody knows which disk the next stripe needs |
| Each disk counts a quota per file | Writers avoid slow disks and their index members, so the quotas would have to move between disks |
| The manager sets one flag when only reserved space is left | At 6 GB/s it is gigabytes late, and absent managers never set it |
| The manager gives each disk a share to keep free (chosen) | A disk decides alone, from its own free space. Reserved files may use every share |

Shares are in proportion to free space, so all disks reach theirs together. That matters because only the primary checks a
replicated write. The manager learns a file's progress from the command that measures the trash, and publishes new shares when
the old ones misstate the space for others by an eighth. A stale share is too large, so it is safe for the survey.

## Replicas take more than `statfs` promises

`statfs` counts stripes, but a survey with an fsync per record stores three replicas. With only the coded size withheld, that
survey fails in the simulator (`M10.headroom`). Withholding three times the size would stop all other writers once 56% of a 3 + 2
cluster is reserved. So the grant counts stripes, and up to half of the remaining space is withheld in addition.

## What else stopped the survey

| Cause | Fix |
|---|---|
| On the survey's own node, the refused bytes of `dd` filled the cache (`M10.cache`) | Session renewals name the reserved files, which may then use a second cache's worth |
| A refused fragment counted as a failed disk, and would have sent the node's other files inline | An error code of its own |
| The first version ended a reservation with its last byte, before a program rewrites the header | It lasts while the file is open and has not grown |

Two faults appeared only with real processes. Neither needs a reservation:

- A cluster short of space purged a running survey at once after `rm`. That frees nothing, and made the accident final. Open files
  now stay in the trash.
- `ls -l` of the `dd` file on another node never returned, because a size query has the writer flush (L16). `rm` calls `stat` too, so
  the remedy for a full cluster hung. A writer that is out of space now answers without those bytes. Reporting their end instead
  would let a size fall when that writer exits.

## Results

Six servers of 800 MiB on one busy machine (tmpfs, 3 + 2), with 1,918 MB free. `dd` starts 3 s into a survey of 8 writers, paced to 40 MB/s.
One run each.

| Survey | Reserved | `dd` stored | Result |
|---|---|---|---|
| Through the mount of `dd` | Nothing | | `ENOSPC` after 159 of 1,000 MB |
| Through the mount of `dd` | 1,000 MB | 495 MB | Complete; longest fsync 239 ms |
| C API | 1,000 MB | 521 MB | Complete; longest fsync 42 ms |
| C API, an fsync per record | 700 MB | 676 MB | Complete; longest fsync 82 ms |

With every protection in use, an unpaced survey ran at a median of 2.62 GB/s against 2.51 ([the runs](../measurements/measurements-0.3.0.md#protections)).
The difference is noise: the runs without protections alone span 2.32 to 2.72, apart from a cold first one.

0.4.0 replaces the shared threshold and the headroom by [a ledger on each disk](space-ledger.md).
