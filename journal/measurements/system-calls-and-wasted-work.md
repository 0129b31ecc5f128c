# System calls and wasted work in a survey

## Problem

[cpu-per-byte.md](cpu-per-byte.md) left the survey at the rate of 38d0f23, against a target of 1.4 times. **The target is still missed: it is now 1.05 times.**

## What the profile showed

cb35149c, 16 servers on tmpfs, 80 writers and 8 readers, on seven cores of a busy machine. Counting events found more than the flat profile had.

| Finding | Size | Change |
|---|---|---|
| Writers spend their whole budget for hedges. Each duplicate causes a completion, which lists its stripe on all members by two verified index scans | 552 of 4,764 stripes | One stripe is listed by a point lookup |
| One degraded read enabled the get cache for a second or two, and with it no gets are merged. Some reads always are degraded | 0.6% of the reads, mostly because the holder lacked the fragment. About one get for each record | The cache needs a share of 1/32, or a holder that is down |
| Asio rearms epoll after each read, and polls again before posted tasks | A third of about 970,000 system calls for 4 GB | `EventLoop` uses level-triggered epoll. Handshakes and forwarding keep Asio |
| A condition variable woke the disk worker that had slept longest | 74,000 futex calls for 33,000 writes | A semaphore for each worker, in LIFO order. A worker that submits the next write takes it itself |
| A channel's credit had a packet of its own | Not counted | It leaves with the next reply, unless the sender has none left |

These are the core-seconds of one survey of 8 GB each, before the get cache had its final rule. The changes were not timed apart on an idle machine.

| | Before | After |
|---|---|---|
| Listings | 1.97 | 0.38 |
| `epoll_ctl` | 0.69 | 0.04 |
| Futex calls in the servers | 2.04 | 1.48 |
| Other user code, without copies, checksums, parity and encryption | 25.2 | 23.4 |
| All, without page faults, `fallocate` and handshakes | 60.5 | 55.2 |

## Against cb35149c

A 32-vCPU guest that ran nothing else, tmpfs, encrypted, alternately after one warm-up. Its host was busy: the vCPUs waited 15 to 74 s in runs of 75 s.

| | cb35149c | With the changes |
|---|---|---|
| 16 servers, 400 writers, 40 readers, 12 GB: saved GB/s | 2.77, 2.72, 3.14 | 2.94, 2.92, 2.58 |
| The servers' core-seconds per GB | 6.30, 6.28, 5.84 | 5.81, 5.89, 6.34 |
| 6 servers, 400 writers, 40 readers | 2.36, 2.32, 2.11 | 1.88, 2.31, 2.49 |
| 6 servers, 100 writers, 10 readers | 2.79, 2.38, 2.19 | 2.90, 2.76, 2.82 |
| One server, 16 disks, 12 cores: stored GB/s | 4.49, 3.96, 4.68 | 4.73, 5.00, 4.98 |
| Core-seconds per GB | 2.50, 2.68, 2.39 | 2.33, 2.27, 2.22 |
| The same on 16 cores: stored GB/s | 5.59, 4.74, 5.73 | 5.02, 5.70, 5.95 |

With 400 writers the gain is within the noise. One server on 12 cores gains a tenth, and is just short of its target of 5 GB/s.

## Against 0.3.0

Another such guest, on a quiet host. The candidate also has the other changes of that day.

| | 38d0f23 | 0.4.0 |
|---|---|---|
| 16 servers, 400 writers, 40 readers, 12 GB: saved GB/s | 3.03, 3.01, 2.86 | 3.18, 2.92, 3.15 |
| Core-seconds per GB: writers | 2.54, 2.60, 2.77 | 2.40, 2.57, 2.48 |
| Readers | 1.92, 1.95, 2.00 | 1.61, 1.79, 1.77 |
| Servers | 5.22, 5.28, 5.40 | 5.33, 5.75, 5.84 |
| Write-to-read p99, s | 1.9, 1.7, 2.7 | **2.7, 3.4, 3.3** |
| 6 servers, 24 writers, 4 readers, 8 GB: saved GB/s | 2.45, 2.53, 2.52 | 2.58, 2.59, 2.52 |
| Write-to-read p99, ms | 63, 66, 73 | **124, 94, 107** |
| 6 servers, 12 writers and 2 readers with a mount each, 4 GB: saved GB/s | 1.37, 1.35, 1.35 | 1.42, 1.40, 1.39 |

The CPU time for a byte is now the same in all, so a part of the higher rate comes from readers that lag further. The cause of that lag was not traced. With six servers and 400 writers,
the readers verified almost nothing in the first two seconds, with and without the changes.

## What stands in the way

With 16 servers the machine is 1 to 7% idle after the first second. Two fifths of the CPU time are user code in which no function has 3%. Its top entries are first accesses to a connection, an allocator's cache or an index
row, probably cache misses after a wake-up. An fsync of 1.5 MB causes about 70 wake-ups (calculated): three for each of 14 fragments, and twelve for each of two commits. 1.4 times needs fewer of those, which changes the protocol.

| Not built | Why |
|---|---|
| Writing from the receiving thread | It would block on anything but tmpfs |
| `SO_RCVLOWAT` for the rest of a frame | On loopback, fragments arrive whole: 36,000 large reads for 38,000 fragments |
| Deleting the duplicate that no reference names | The completion does not know the references. That it deletes the named one is a likely cause of the degraded reads, and was not confirmed |
