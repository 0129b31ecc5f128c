# Placement by capacity, and full disks

## Problem

On four servers of 1 GiB with a 900 MB survey, adding a 512 MiB server, draining one or losing one filled the
disks, and no further write succeeded. Groups were balanced by count, and a resync ran until the disk was full.

## Options

| Option | Result |
|---|---|
| The manager plans moves from group sizes | Not built. The store has no size per group, and a survey changes them during a move. |
| Each disk stops each kind of write at its own limit | Chosen. It is exact and needs no manager. The manager only steers, with estimates. |

The limits are in [docs/capacity.md](../../docs/capacity.md). In the three cases above another 50 MB now fit. The small
server gets 16 replicas against 32. The drain and the rebuild stop with 0.10 GB left on each disk, so a cluster
that is too full stays degraded rather than read-only: acquisition cannot pause.

## What failed

- **Pausing the sender.** The backup first only reported that it was at the limit. Copies in flight, up to
  8 MiB from each peer, overran it: 0.07 GB were left instead of 0.10, and none of 4 MiB in the simulator. The backup now
  refuses each copy.
- **A margin from the file system's size** was dropped before it ran: on a large file system that others have
  filled to 96%, it would stop every resync with tens of GB free. The margin follows the store's own space.
- **Expecting `statfs` to be exact.** With disk jitter, a simulated writer avoided one or two of six members and
  stored 1.7 bytes per byte instead of 1.5. The figure holds for full-width stripes.

## Weights

A member's weight is its free space, so unequal disks fill together. A set is republished when one weight is off by
a quarter: at most 12 map changes while six disks fill to 91%.

References are exempt from the space check. Otherwise one full disk would fail writes whose bytes are already
stored elsewhere, in the seconds before its groups have moved.

## Limits

The planner assumes that a disk's groups are of equal size. A single group above 11% of its destination can be
moved there, be evacuated and be moved again.

## Details of the design

These describe commit cb35149c.

### As a disk fills

A disk's **available** space is what is free or can be reclaimed, less the [reserve](storage-layout.md#space) for
compaction. Its **margin** is 4% of its stored and available bytes, and at least 128 MiB or, on a disk below
1,280 MiB, a tenth of the capacity.

| Available margins | Large disk | From here on |
|---|---|---|
| 4 | 16% | Balancing moves no groups to it. |
| 2.5 | 10% | `seamfs status` and an alert name it as nearly full. |
| 2 | 8% | Its weight is 0, so writers choose other disks, unless a third of all disks, and at least two, are as full. The weight returns at 2.5, or at 2 while stripes are being collected. |
| 1.5 | 6% | It refuses the fragments of new stripes. |
| 1.25 | 5% | Its groups move, a quarter at a time, to disks that stay above 4. |
| 1 | 4% | Rebuilds, repairs and drains onto it wait, unless a group cannot serve without them. |
| 0 | 0% | Its groups refuse inline bytes. They still accept references, reads, truncates and deletions. |

A client writes inline what it cannot write as a stripe, and the reverse. A write fails with `ENOSPC` only if
both are refused. Without stripes, a disk that fills faster than its groups can move fails their writes.
`statfs` counts the space above two margins.
