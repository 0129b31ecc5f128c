# Small writes of idle writers: no bypass, and no wait for wider stripes

## Problem

A writer that calls fsync after each record cannot batch. 400 of them at 300 MB/s stored 2.1 to 2.3 bytes for each byte at first, and cost five times the CPU of the unpaced survey
([the profile](../measurements/slow-survey-in-the-servers.md)). A quarter to a third of that was conversion and collection. There were three causes:

1. **S10 compared two latencies.** A client found its group hot whenever commits took twice as long as stripes and 8 ms more, which any burst causes. So 13 to 25% of the records became stripes
   of 1 + 3, although the median fsync took 6 ms and the writers were idle for the other 56.
2. **A primary sent a batch as soon as it had 384 KiB,** which is 12 puts for nine records. It could not know whether a longer wait would slow the writers.
3. **The end of a burst** was too small for a stripe, and was replicated.

## Outcome

**Only `S10.idle` is kept.** 2f0a9f21 has all three rules, and the measurements below are of that commit. A tester (a model) then ran 24 writers that fsync, meet at a barrier and compute for 50 ms.
Their median fsync rose from 9 to 12 ms to 33 ms, and their step from 70 to 74 ms to 88 or 89. The guess that an idle writer loses nothing by waiting holds only for one that keeps to a clock, and the client cannot tell which it is.
So `S12.idle` was removed, and with it `S12.remainder`, whose gain was never measured without it. `PauseBeforeAShotDoesNotLengthenItsSync` fails with them, at 3.2 times the duration.
The CPU time with `S10.idle` alone was not measured at the full size.

## The three rules

The client measures its idle time, from its last commit to its next batch, up to 50 ms.

| Change | Rule |
|---|---|
| It bypasses its group only if its commits take longer than it is idle | `S10.idle` |
| An inline flush permits a wait of half the idle time. A batch grows until its first permission ends | `S12.idle` |
| A full batch keeps its last 384 KiB for the next | `S12.remainder` |

A writer without pauses permits no wait and bypasses as before. If a group falls behind paced writers, their idle time vanishes, and they bypass it too.

| Rejected, not built | Why |
|---|---|
| No bypass at all | It gives up the protection of a primary whose link is full |
| The primary waits for half of its recent sessions | Unpaced writers would form two cohorts, which cannot keep its link busy |
| The primary infers the idle time from the arrivals | It would count the round trip and its own queue. The client knows |

## Measurements

`bench/slow_survey.py` on an idle 32-vCPU guest: 16 servers on tmpfs, 400 writers, 40 readers. c4938aa5 and 2f0a9f21 alternate.

| | Before | After |
|---|---|---|
| **300 MB/s with an fsync for each record,** 4.5 GB and 42 s afterwards: core-seconds per GB | 64.9, 70.3, 63.8 | 44.1, 65.3, 45.6 |
| Of those, afterwards | 20.3, 21.8, 16.4 | 5.1, 15.9, 6.6 |
| Stored bytes for each byte, at the last write | 2.27, 2.32, 2.12 | 1.38, 1.82, 1.50 |
| Narrow stripes for each record | 0.21, 0.25, 0.13 | 0.02, 0.16, 0.03 |
| fsync p50, ms | 6, 6, 7 | **19, 21, 20** |
| fsync p99, ms | 30, 41, 29 | **53, 75, 59** |
| Unpaced with an fsync for each record, GB/s | 0.77, 0.66, 0.68 | 0.69, 0.65, 0.75 |
| Unpaced, GB/s | 1.62, 2.60, 2.57 | 2.52, 2.60, 2.68 |

In the second run after the change, the host kept the vCPUs waiting for 96 s, against at most 19 s in the others. Writers that catch up after such a pause are not idle, so most of the gain was lost.
The very first run had to touch the guest's memory for the first time.

**Each change by itself** was only counted, on four cores of a loaded machine: 50 writers at 38 MB/s on one primary at a time, which is one group's share. They write evenly, not in bursts,
so the two S12 rules were not separated. Three alternating runs of 11 s:

| | Neither | `S10.idle` | Both S12 rules | All |
|---|---|---|---|---|
| Puts for each record | 1.35, 1.52, 1.48 | 1.41, 1.46, 1.42 | 1.05, 1.02, 1.07 | 0.94, 0.86, 0.91 |
| Narrow stripes for each record | 0.03, 0.04, 0.04 | 0.00, 0.00, 0.00 | 0.03, 0.05, 0.07 | 0.01, 0.01, 0.01 |
| Stored bytes for each byte | 1.58, 1.61, 1.63 | 1.49, 1.52, 1.51 | 1.45, 1.52, 1.61 | 1.47, 1.40, 1.44 |
| fsync p50, ms | 13, 14, 14 | 12, 13, 13 | 21, 21, 21 | 23, 21, 21 |

So `S10.idle` costs nothing, and the wait trades latency for a third of the puts.

**The cost** is 13 ms for the median fsync of such writers, and only while a primary combines, which takes 13 writers within 50 ms. A program that computes for a fixed time between its
fsyncs, instead of keeping to a schedule, is slowed by that wait.

**What is left.** The survey still costs 3.5 times the unpaced one. Each record is a flush, a lookup and a get, and its writer and reader alone use 18 core-seconds per GB.
Unpaced writers with an fsync for each record still send a quarter of them as narrow stripes.
