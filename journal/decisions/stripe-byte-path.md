# CPU time on the stripe path

## Problem

With stripes, the survey on tmpfs was to save twice as much as `0270fed`, at 0.6 of the roofline and 0.4 of the
servers' CPU time. **All three are missed:** it reaches 1.3 times, 0.41 and 0.53
([figures](../measurements/measurements-0.2.0.md)).

**The roofline** now has 2.5 loopback hops and 1.5 file writes for each saved byte, with coding. Unlike the earlier
one it includes encryption, five bytes for each saved byte. It costs 5.2 core-seconds per GB, against our 10.9.
Twice `0270fed` would allow 8.5 with no idle core.

## Changes

400 writers, 40 readers, 12 GB on tmpfs, on idle 32-vCPU guests without AVX-512. Each row compares two **single
runs**, and runs of one build differ by 7% or more, so only the second row's gain in rate is certain. The repeated
series that was to confirm the others met a contended host and ran at a quarter of the rate; it was discarded.

| Change | Saved GB/s | Also |
|---|---|---|
| Connect to the fragment holders when a file opens, in clusters of up to 32 targets | 1.78 → 2.17 | It only moves 2,640 handshakes earlier. The first run may also have had cold memory. |
| No resend of late fragments | 2.17 → 2.55 | Written bytes per saved byte 2.12 → 1.53 |
| ipsec-mb instead of OpenSSL with AVX2 | 2.27 → 2.40 | In a loop on another processor, 0.45 → 0.11 µs for 100 bytes and 7.3 → 6.7 µs for 16 KiB |
| `SCHED_BATCH` for data and task threads | 2.40 → 2.64 | Context switches per GB 54,000 → 45,000. Paced, `write` p99 2.3 → 1.1 ms and fsync p99 134 → 84 ms. |

Six servers leave a 4 + 2 stripe no spare. At saturation their queues differ by more than four times, so writers
took healthy members for late, wrote whole stripes again and left those members out. Resends are not disabled in the
product: without a spare, a fragment is late only after four times the writer's mean stripe latency. That gives
the same 1.53.

Degraded reads with two of six servers killed, 6 GB on disk, single runs:

| Change | Before | After |
|---|---|---|
| Identical gets share a reply. Gathers, GB/s | 2.87 | 3.69, with 22% instead of 15% of the bytes not read from disk |
| The same, sequential. A record's sources are eight rows of the survey apart. | 0.97 | 1.02 |
| Parity is cut at record boundaries, not every 64 KiB. Disk bytes per byte read sequentially | 2.95 | Not measured; 2.3 by calculation. The rate stayed 1.02. |

## Failures and wrong guesses

| Attempt | Result |
|---|---|
| The holder prefetches the rest of a fragment (`18ec157`, removed) | Cold sequential 1.80 → 1.78 GB/s, gathers 3.06 → 2.54. The disk read 1.59 bytes per byte instead of 1.13: each of the benchmark's 64 streams covers five rows, and a fragment eight. Longer streams were not measured. |
| Hold gets while the connection has unanswered requests (same commit) | 2.55 → 2.23 with at most 2 ms, 2.60 with 20 ms |
| No copy of fetched bytes into the client's cache | Cold sequential 1.91 → 1.97, readers 1.72 → 1.55 core-s/GB. The budget would have to charge shared frames. Not built. |
| 3 or 2 network threads and no task thread, so that one core receives and handles a fragment | 2.60 and 2.44 against 2.23 to 2.60; servers 5.6 and 5.3 against 5.8 to 6.2 core-s/GB |
| The task thread sleeps 0.5 ms after a large batch | 2.64 → 2.62 |
| It writes small replies itself; CUBIC | 2.37; 2.58; against 2.23 to 2.60 |
| `SCHED_BATCH` for the client's network thread too | Paced `write` p99 1.1 → 0.64 ms. Left out, because an application that uses every core would delay each reply. |

Three suspects were small, as shares of one profile of the whole machine: a put's existence check 0.8%, parity 0.7%
and the replication of references under 2%. Coding inside `write` was therefore not built. Neither was a disk
write from the receiving thread, which would block it on anything but tmpfs.

## What is left

| Share of the 32 cores, one profile at 2.6 GB/s | |
|---|---|
| Libraries without symbols, mostly AES-GCM | 22% |
| Idle | 15% |
| Copies, checksums and parity | 13% |
| Wake-ups and context switches | 10% |
| Logic under the servers' locks; under the clients' | 9%; about 6% |

Debian 12's libraries use VAES for GCM only with AVX-512, so this guest encrypts at about 2 GB/s per vCPU. No
function of the logic exceeds 1%. A cold sequential read is still one disk request for each record, at 4.5
core-seconds per GB in the servers.

Inline writes became slower than in `0270fed`: records of 1,000 bytes by 9%, and the p99 of an idle fsync from 1.9 to
3.4 ms. The cause was not isolated. Candidates are `SCHED_BATCH`, and the narrow index, whose eight groups load six
primaries unequally.

## Details of the design

These describe commit cb35149c.

### Memory

An idle connection holds no I/O buffer. Buffers of 32 KiB or more come from a pool
(`common/block_pool.h`) that cuts them from 8 MiB regions by best fit and merges them when they are freed.
Regions after the first use transparent huge pages. At most 256 MiB of wholly free regions stay mapped.
The network threads of a server's further disks have up to seven pools of their own, which keep 32 MiB each.
