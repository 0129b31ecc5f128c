# The tail of `write`

## Problem

The target for p99 of `write` is 100 µs with 400 writers at 70% of the peak. On disk that is 0.19 GB/s, so
each writer calls `write` every 94 ms and finds nothing of its own in the CPU's caches. p99 was 0.9 ms.

That figure mixed two things. A writer's first three records each wait for a lease, and in a 10 s run they
are 3% of all. The benchmark now also reports `steady_write_latency_ms`, without each writer's first 16 records.

## Method

A temporary build recorded, for each write, the time in each stage and the thread's page faults and context
switches from `getrusage`. `perf record -e page-faults` then named the allocations. The table has single runs on
tmpfs at 0.2 GB/s, each row on top of the one before. Times are steady-state µs.

| Change | Cause | p50 | p99 | Writes with a page fault |
|---|---|---|---|---|
| None | | 88 | 934 | |
| A delay instead of eager write-back; huge pages for the buffer pool | The caller encoded the flush and woke the network thread | 44 | 467 | 8.8% |
| A periodic timer; a path without a tracked operation; pooled short extents; node pools for chunks and charges | `timerfd_settime` was 12% of the call, page faults 20% | 33 | 143 | 1.8% |
| A node pool for the extent maps | The remaining faults | 32 | 86 | 0.08% |

The page faults had two sources. The two parts of a record that crosses a chunk boundary have varying sizes, and
jemalloc took each size class from a new page. Bookkeeping nodes were allocated by the writing thread and freed by
the network thread, whose thread cache kept them, so the writing thread kept getting new memory. In this virtual
machine many such faults take over 100 µs.

Waiting for the runtime lock was a wrong guess: at this rate, 0.01% of the writes exceeded 100 µs because of it.

Huge pages for the pool's first region were reverted. The first write then spent 5 ms in one fault, which cost a
4 GB survey's writers more CPU time than all the other changes saved. A client now touches 2 MiB of small pages
when it connects.

## Result

Default settings on disk, 0.19 GB/s for 6 s, three alternating runs of `b76886c` and `ac1d3e5`.

| | Before | After |
|---|---|---|
| Steady `write` p50, µs | 70, 76, 78 | 32, 35, 34 |
| Steady `write` p99, µs | 209, 217, 279 | 92, 96, 94 |
| p99 with the first records, µs | 950, 1,081, 1,016 | 688, 918, 918 |
| fsync p99, ms | 19, 12, 10 | 30, 17, 19 |
| Write to verified read p50, ms | 2.4, 2.2, 2.2 | 15, 13, 13 |
| Write to verified read p99, ms | 17, 17, 6 | 36, 28, 27 |

The remaining 32 µs are cache misses, spread over about 50 functions. The same call takes 6 µs in a writer that
writes without pause.

## Longer and faster runs

**The target is at the edge on disk and missed at higher rates.** Single runs of `30d5a84`, encrypted, in µs. The
tmpfs runs used the instrumented build.

| Run | Records per writer, about | Steady p50 | Steady p99 | p99 of all | Preempted and above 100 µs |
|---|---|---|---|---|---|
| Disk, 0.19 GB/s, 36 s | 360 | 34 | 106 | 270 | Not measured |
| tmpfs, 0.5 GB/s | 130 | 33 | 117 | 885 | 0.7% |
| tmpfs, 1 GB/s | 210 | 31 | 401 | 1,802 | 3.6% |
| tmpfs, 2 GB/s, two thirds of the peak | 210 | 28 | 606 | 2,949 | 3.2% |

The servers, the readers and the 400 writers share 32 cores, and from 1 GB/s on most slow writes are ones that the kernel
preempted. At 2 GB/s, 0.4% slept on the runtime lock and 0.4% were slow with neither a fault nor a context switch.
Writers on machines of their own were not measured.
