# Depth of a disk's queue

## Problem

Six servers on one real disk saved less than those of 0.2.0. The window of `PutQueue` settles at the write rate times its target
latency of 10 ms. That is two frames, and the log started a partial frame only while no write was in progress.

## Options

`bench/disk_rate.py survey`, 200 writers, 2 GB, six servers on one virtio disk, encrypted. Three alternating runs on a busy machine, with a load of about 180 on 32 cores.

| Variant | Saved GB/s | Writes in progress | fsync p50, ms | Commit p50, ms |
|---|---|---|---|---|
| 0.2.0, which has no window | 1.41, 1.29, 1.39 | 3.6 to 4.2 | 176 to 197 | |
| Before | 0.99, 0.86, 1.13 | 1.4 to 1.7 | 231 to 235 | 30 to 32 |
| Frames of 512 KiB start at once | 1.07, 1.07, 1.02 | 2.2 to 2.4 | 235 to 243 | 33 to 41 |
| A target of 40 ms | 1.40, 1.36, 1.49 | 3.0 to 3.4 | 138 to 180 | 49 to 65 |
| Both, with 20 ms | 1.15, 1.34, 1.46 | 3.3 to 3.6 | 172 to 201 | 42 to 46 |
| Both, with 40 ms | 1.58, 1.58, 1.58 | 4.1 to 4.7 | 159 to 164 | 50 to 56 |

A commit is durable only after all earlier frames, so a deeper queue always delays it. On a saturated fast disk the fsync still gets shorter.
A slow disk gains nothing, so the target is 40 ms only above 100 MB/s. In the simulator, a commit beside a backlog takes 30 ms at 50 MB/s, with or without
that rule. At 150 MB/s it takes 76 ms instead of 32, and the simulated disk, which has no parallelism, gains nothing for it.

The chosen variant saved 1.39, 1.36 and 1.58 GB/s beside 1.10, 1.45 and 0.95 for 40 ms on every disk. Under a higher load of the machine it saved 0.98, 1.10 and 0.93
beside 0.73, 1.03 and 1.13 for 0.2.0.

## What failed

- A target that rises with the wait in the queue, so that no commit is delayed for longer than a put, is the commit "Keep several writes in progress on a
  fast disk with a backlog". It saved 1.03, 1.25 and 1.24 GB/s beside 1.35, 1.34 and 1.04 for 0.2.0, with the same commit latency as a fixed target.
- One target alone wrote 0.64 to 0.81 GB/s, up from 0.35 to 0.41, while fio wrote 1.5 to 4.0. It had 4.3 to 4.6 writes in progress. The cause of the gap was not traced, and the machine was never idle.
