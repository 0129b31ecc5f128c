# CPU time per record, with the disk out of the way

## Problem

The targets on tmpfs are 6 GB/s without payload encryption and 3 GB/s with it, for 400 writers and 40
readers on 32 cores. 6 GB/s allows 5.3 core-seconds per saved GB. **Both are missed:** the best run saved
2.0 GB/s unencrypted, at 10.8 core-seconds per GB. Copies, checksums and verification alone were 18% of
the machine in that run, or about 2.8 core-seconds per GB.

## Method

Six servers on a tmpfs with `huge=always`, and surveys of 5 to 12 GB after a warm-up of 3 GB. Segment
files were allocated beforehand: this guest touches new memory at 0.2 to 1.5 GB/s, and overwrites it at
3 GB/s with small pages and 17 GB/s with huge ones. Other jobs used 10% to 60% of the cores throughout, and
most figures are single runs, so a difference under 15% proves nothing. Rates are unencrypted unless labelled.

## Changes

| Change | Evidence | Before | After |
|---|---|---|---|
| `memcpy` in `Buffer::copy_from` | GCC 12 compiles `std::ranges::copy` to a byte loop | 60% of a writer's application thread | 13% |
| Buffer pool: merged regions on huge pages, not size classes | Page faults were 40% of the network threads' time early in a run | 0.76 GB/s | 0.90 |
| Contended handlers run on one thread | 35% of the cores were idle while fsync took 570 ms | 1.12 | 1.49 |
| They stay there for 2 ms after a batch | Half of them still ran inline | 1.79 | 1.98 |
| Checksums before the lock | 20% of the time under the lock | 1.77 | 1.98 |
| jemalloc | `malloc` and `free` were 10% of the network threads' time | 1.63 | 1.82 |

Each row compares two runs that differ only in that change. The last three rows are from one series; the
two that end at 1.98 used tcmalloc and share that run. jemalloc was as fast as tcmalloc in its best seconds.

The estimate of 5 µs of logic per record in [runtime-lock.md](../decisions/runtime-lock.md) was wrong: the three
replicas and the read together held their locks for over 100 µs. The profile under the lock is flat, and
its largest entries are lookups and allocations, which suggests cache misses.

## Failures

| Attempt | Result |
|---|---|
| Spinning before sleeping on the lock | 0.85 to 1.28 GB/s against 1.1, for up to 30% more server CPU |
| Servers hold a flush acknowledgement for the connection's other flushes, and clients hold a burst for 2 ms | 1.06 against 1.06 GB/s, and 1.49 against 1.59; client CPU unchanged. Not committed. |
| CUBIC instead of BBR | The peer connections were no longer limited by the receive window, but 0.98 against 1.09 GB/s |
| One or two network threads | 0.61 against 0.78, and 1.10 against 1.06 GB/s with four |
| Huge pages for the whole heap | 1.45 against 1.49 GB/s |

## State

| Run | Saved GB/s | Core-seconds per GB: writers, readers, servers | p99 ms: write, fsync, write to read |
|---|---|---|---|
| Other jobs mostly quiet | 1.82 | 2.2, 1.8, 7.1 | 7, 478, 872 |
| Other jobs on half of the cores | 0.90, 0.96 | 2.2, 1.5, 6.8 | 15, 940, 3,360 |
| The same, encrypted | 0.90 | 2.2, 1.5, 7.5 | 15, 1,110, 3,490 |
| The same, encrypted, second run | 0.45 | 2.8, 2.1, 10.7 | 62, 2,080, 6,850 |

These runs were unpaced, so their latencies are queueing, and the p99 of `write` includes each writer's first
leases; its median is 7 µs. Latency at 70% of the peak has not been measured on a quiet machine.

The largest remaining cost is `sendmsg` apart from its copy, 11% of the machine, mostly wake-ups and TCP
processing. Allocation, mostly of Protobuf messages, comes next. The lock is held for about half of the time
at 2 GB/s, so 6 GB/s seemed to need several locks, or more server processes, per machine.
[wake-ups-and-cache-misses.md](wake-ups-and-cache-misses.md) tests that guess and continues from here.

## The tail of `write`

The p99 of `write` is several times its goal of 100 µs. One guess was that the network thread, which `write` wakes,
preempts the caller. `SCHED_BATCH` on that thread changed nothing: p99 0.43, 0.45 and 0.42 ms against 0.38, 0.52
and 0.48 ms, alternately, with 100 writers on six 4-vCPU machines. [write-latency.md](write-latency.md) has the causes.
