# The virtual disk's throttle, and fair comparisons on it

## Problem

The survey saved 0.81 to 0.87 of the rate with a file per writer, and the rate with an fsync after every record
varied from 127 to 221 MB/s. The disk was believed to sustain 0.85 GB/s after a burst. All runs are on idle
32-vCPU guests (Linux 6.18, ext4 without a journal, mounted with `discard`), whose hosts have other tenants.

## The disk

Device GB/s in intervals of 2 s, from `/sys/block/vda/stat`, with fio and `O_DIRECT`:

| Writes | Rates |
|---|---|
| New blocks, no flush | 3.6, 3.2, then 0.4 to 0.5 to the end |
| The same right after deleting the files | 2.6, 3.4, 1.0, 0.4, 0.4, 0.4 |
| The same after 15 idle seconds | 2.6, 2.9, 1.5, 0.4, 0.4, 0.4 |
| New blocks, `O_DSYNC`, another host | 2.1, 2.3, 2.3, 0.5, 0.5, 0.5, 0.5 |
| The same 8 GB again and again, `O_DSYNC`, 38 GB in all | 1.9, 2.3, 2.7, 2.6, 2.6, 2.4, 2.6 |
| Overwriting 21 GB right after writing them | 0.5 to 0.8 for 18 s, then 3.4 |

After 13 to 14 GB of new blocks, the rate falls to a constant 0.42 GB/s (0.5 on some hosts). **0.85 GB/s was only
the mean over 24 GB.** Flushes do not matter. The throttle is erratic: it can end during a run, and several runs of
17 to 24 GB never met it. Its mechanism cannot be seen from the guest. Segments are already recycled, but a survey
that is kept needs new blocks, so SeamFS's sustained limit here is 0.14 GB/s.

## The gap to a file per writer

Wrong guesses: the order of the runs, wasted bytes, and the memory of 400 clients. With the order rotated, the gap
remained. The device gets 3.02 bytes per saved byte from the survey and 3.03 from a file per writer, and no reads.
fio did not slow down beside a process of 25 GiB.

The cause is the frame size. Two records of 1 MiB do not fit in a frame of 2 MiB, so that reference writes frames
of 1 MiB. Changing the limit exchanges the results:

| Workload | Frames | Device GB/s before the throttle | Throttled | Saved GB/s over 8 GB |
|---|---|---|---|---|
| Survey | 2 MiB (default) | 2.8 to 3.2 | 0.4 | 0.254, 0.394 |
| Survey | 1 MiB | 2.3 to 2.7 | 0.5 to 0.6 | 0.533, 0.468 |
| File per writer | 1 MiB (default) | 2.4 to 3.1 | 0.6 | 0.767 (not throttled), 0.339 |
| File per writer | 2 MiB | 2.4 to 3.1 | 0.4 | 0.273, 0.254 |

Why the throttle passes more of those frames is unknown: plain writes of exactly 256 KiB, 512 KiB, 1 MiB and 2 MiB
all get about 0.42 GB/s. Frames stay at 2 MiB, because 1 MiB costs about 15% of the unthrottled rate, and its gain
depends on one host's limiter. Writing a frame as two requests with one flush was not tried.

## fio's reference was too low

fio's buffers had small pages, so the block layer split its requests, and its startup was part of the time. It wrote
10.5 GB at 2.13, 2.42 and 2.19 GB/s, and after both corrections at 4.38, 4.29 and 4.22. The unthrottled survey therefore
went from 1.16 to 1.36 of fio ÷ 3 to 0.66 to 0.71. fio flushes once, while each frame costs a data write, an inode
write and a flush.

## An fsync after every record

The rate varied because the run followed the one with 32 records, which had throttled the disk and left segments to
compact: 196 and 197 MB/s before that run, then 137, 181 and 201. It now runs first, and each measurement waits until
a probe finds the disk unthrottled. Contention for the host's CPUs remains: one series saved 218, 134 and 166 MB/s,
against LazyIO's 47, 80 and 59.

The disk is half of the latency, since the same run saves 362 to 378 MB/s on tmpfs. MB/s in runs of 2 s on 16 + 2 mounts:

| Writes in progress that may be partial frames | First series | Second | Third, means of three runs | Device requests per record |
|---|---|---|---|---|
| 1 (chosen, `915cc32`) | 222, 201 | 218, 218, 215, 208 | 233, 252, 240 | 3.3 to 3.7 |
| 2 | 198, 202 | 189, 193, 206, 220 | 191, 192, 246 | 4.1 to 4.9 |
| 4 | 175, 173 | | | 5.5 |
| 8 | 162, 171 | | | 6.4 to 6.8 |

The survey of 3.5 GB did not lose: 0.92, 1.04 and 1.00 GB/s with one, against 0.90, 0.95 and 1.00 with two.

Zeroing new segments in advance, to save the inode write, failed. In writes of 256 KiB it lowered the median fsync
from 3.2 to 3.7 ms to 2.7 to 3.2, but doubled p99, and the rate was 217, 220, 176 and 199 MB/s against the second
series with two.

## The peers' errors

Both come from the peers' reader mounts. A later run of `--verify` found each affected file correct.

- CephFS returned stale zeros for over 5 s in three runs of three, and once about 2,000 bytes that were neither zeros
  nor the record's. With `fuse_disable_pagecache = true`, no run of twelve had an error, so the suite uses that setting.
- GlusterFS kept a record incomplete for a polling reader in one run of four, presumably from its cache. The suite's
  timeout exceeds the duration, so this cannot stop the writers early.
