# Chunk size

## Problem

`kChunkBytes` was 1 MiB by assumption. A smaller chunk spreads a window of the file over more servers. A
larger one splits fewer records (18% of 47,008-byte records cross a boundary at 256 KiB, 4.5% at 1 MiB and
1.1% at 4 MiB) and needs fewer index rows. The size is part of the disk format.

## Measurements

Three builds of `d0aa81c` that differ in that constant, in turn, on an idle 32-vCPU machine with six servers
and default settings. Each cell lists three runs in order. No run had a wrong byte.

| On a tmpfs with `huge=always` | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|
| Survey of 3 GB, 400 writers and 40 readers, GB/s | 2.46, 2.64, 2.54 | 2.27, 2.66, 2.56 | 2.43, 2.75, 2.55 |
| Its core-seconds per GB, writers | 1.91, 1.82, 1.78 | 1.78, 1.64, 1.67 | 1.81, 1.72, 1.91 |
| Readers | 1.54, 1.47, 1.46 | 1.43, 1.30, 1.29 | 1.29, 1.22, 1.33 |
| Servers | 6.60, 6.33, 6.50 | 6.87, 6.11, 6.37 | 6.41, 6.09, 6.59 |
| One sequential writer, 1.5 GB in 1 MiB writes, GB/s | 1.61, 1.73, 1.83 | 1.55, 1.74, 1.46 | 0.98, 1.37, 0.88 |
| Its p99 of fsync, ms | 29, 19, 17 | 21, 19, 25 | 55, 66, 66 |
| Its core-seconds per GB, servers | 4.99, 4.76, 4.80 | 3.70, 3.39, 3.64 | 4.17, 3.32, 4.75 |
| One sequential reader of that file, from the servers' caches, GB/s | 3.01, 2.85, 2.57 | 2.88, 3.00, 3.30 | 2.12, 3.72, 2.17 |

| One survey of 2.5 GB on disk, 8 readers after a restart | 256 KiB | 1 MiB | 4 MiB |
|---|---|---|---|
| Gathers, GB/s | 2.46, 2.31, 2.32 | 2.72, 2.44, 2.56 | 2.76, 1.99, 2.19 |
| Their mean disk request, KiB | 210 | 376 | 210 |
| Sequential, GB/s | 1.56, 1.57, 1.52 | 1.73, 1.73, 1.70 | 1.81, 1.80, 1.76 |
| Its mean disk request, KiB | 46 | 49 | 66 |

The gathers' request size depends on how many records of one writer's batch have the same primary. That
follows from the stride and the group count, so the advantage of 1 MiB there may not hold for other surveys.

## Decision

The size stays 1 MiB. The survey's rate does not separate the three.

- 256 KiB costs the readers 11% more CPU time and the servers of a sequential writer 35% more, and cold
  sequential reads lose 10%. A single writer gains 9%, which is within the spread of the runs.
- 4 MiB gains 4% on cold sequential reads, but a single writer loses a third and its fsync takes three times as
  long. The likely cause is that 32 MiB between two fsyncs are only eight chunks for six servers. The limits
  on batches and bytes in flight were not tuned for it.

4 MiB is the best alternative for the survey. It is commit `1b88cbb`, which the next commit reverts.
