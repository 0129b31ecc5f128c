# Eager or batched write-back

## Problem

A record that is sent at once is nearly saved when fsync comes, but costs a frame, a system call and
wake-ups of its own. A batch is cheaper and leaves more for fsync to wait for.

## Options

| Policy | A dirty chunk of 16 KiB or more is sent | Commit |
|---|---|---|
| Eager | At once | `8693997` |
| Batched | With 512 KiB queued for its server, on demand, or after 50 ms | `98a77af` |
| Eager when idle | At once if nothing is in flight to its server, otherwise batched | `e6f5aba` |

Three alternating runs each of `seamfs bench survey`, with 6 servers on one disk and default settings.
Other work loaded the 32-core machine (load average 33 to 38). The binaries had the same one-line
changes as those commits, on a slightly older base.

| Policy | 64 writers, 700 MB: saved GB/s | 4 writers at 60 MB/s: fsync p50, ms | Their core-seconds per GB |
|---|---|---|---|
| Eager | 0.85, 0.87, 0.93 | 1.6, 1.7, 1.8 | 7.7, 8.4, 8.5 |
| Batched | 1.09, 0.84, 0.78 | 3.8, 4.2, 4.1 | 5.3, 4.3, 4.9 |
| Eager when idle | 0.65, 0.91, 0.89 | 1.7, 1.6, 1.6 | 7.4, 7.8, 7.6 |

## First decision

Eager when idle. At saturation the policies cannot be told apart in this noise. For a paced writer,
batching saves 36% of the client's CPU and makes fsync 2.5 times as long. The saving is 4% of one core
for a writer of 15 MB/s, and with hundreds of servers there is rarely a second record for the same
server to batch with.

## Second decision: a periodic timer

On a quiet machine the policies can be told apart, and eager write-back also put a wake-up into every
[`write`](../measurements/write-latency.md). Since `ac1d3e5` a chunk is sent on demand, with a full batch, or by a 25 ms timer that
keeps running for a second after the last write. The same commit delays lone releases by 250 ms instead of 50.

tmpfs, no payload encryption, alternating runs. The figures are for the whole commit.

| Workload | Figure | Eager when idle | Timer |
|---|---|---|---|
| 400 writers, 40 readers, 4 GB | Saved GB/s | 2.45, 2.45, 2.33 | 2.58, 2.54, 2.38 |
| | Writers' core-seconds per GB | 2.00, 2.05, 2.11 | 1.63, 1.64, 1.65 |
| 16 writers, 2 readers | Saved GB/s | 2.04, 2.32 | 2.37, 2.38 |
| 2 writers | Saved GB/s | 0.90, 1.05 | 1.14, 1.16 |
| 16 + 2 mounts | Saved GB/s | 1.53, 1.56 | 1.46, 1.47 |

The price is 12 ms more from a paced write to its read, and 5% through mounts on tmpfs, probably because their
slower writes used to overlap with the transfer.

| Further attempt | Result |
|---|---|
| A period of 80 ms, 400 writers paced at 2 GB/s, one run | Writers 3.2 against 3.8 core-seconds per GB, servers 6.9 against 7.9, but fsync p50 46 against 26 ms. Not kept |
| The timer pauses after one period instead of two while an fsync waits, and leases that span chunks are in a vector by group instead of a tree | Writers 1.44, 1.44, 1.39 against 1.55, 1.48, 1.48 core-seconds per GB. Kept |

## What a writer's CPU time consists of

The goal was 1.0 core-second per GB, or 47 µs per record. **It is missed.** A profile before the last row above had 77 µs:

| Part | µs per record |
|---|---|
| `sendmsg`: its copy 5, and TCP on both sides of the loopback | 22 |
| Generating, copying and checksumming the record | 7 |
| Client logic: `write` 2, flush 4, acknowledgement and release 10 | 16 |
| `epoll_wait`, receiving and timers | 18 |
| Other | 14 |

With 2 writers the same code needs 0.74 core-seconds per GB, with 16 writers 1.2. The difference to 400 writers is
mostly cold caches and wake-ups among the processes of one machine. A release costs its server about 1% of a record's
CPU time, so releases were not merged further.

## Details of the design

These describe commit cb35149c.

### Write-back

A flush carries all dirty bytes of one chunk. If one of them overlaps a flush in flight, the chunk
waits for that flush. Adjacent writes travel as one extent of up to 64 KiB.

The chunks of one file that are sent together form a batch. A large batch is written as a
[stripe](stripe-back-pressure.md#writing), and its references travel as one request to each group. Otherwise each flush carries its bytes
inline. After an acknowledgement, the client sends one lazy release for each lease.

| A dirty chunk is sent | When |
|---|---|
| At once | 1,536 KiB were written to all chunks that wait. Without stripes: 4 MiB, or 512 KiB to this chunk |
| After 1 ms | The client has not written for a second |
| Within 20 ms | Otherwise, by a periodic timer |
| Within 160 ms, in place of those two | With stripes, while writes continue at a rate that fills 256 KiB by then |
| On demand | fsync, close, unlock, a namespace change, a callback, a revoke or a full cache. With stripes, the file's other dirty chunks are sent too |

So a `write` under a lease normally makes no system call, and the records before an fsync share a stripe and
one message per primary. No new flush starts while those in flight to its primary cover 24 MiB, or 4 MiB without stripes.

Another node's read does not cut a growing batch short, but waits for it. If the writes pause meanwhile, the writer may be
waiting for that reader, so reads flush at once for the next 50 ms to 10 s.

A flush that is refused for lack of space is kept, and one for each group is repeated
every 250 ms (C7). After any other refusal its bytes are lost. Every handle that is open on the file then fails `write`,
`fsync` and `close`: with `ESTALE` for a deleted file, and `EIO` otherwise (P7). Handles opened later work, except that they
report the loss of bytes for which an `fsync` or `close` had returned `ENOSPC`.
