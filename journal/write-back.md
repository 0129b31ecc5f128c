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

## Decision

Eager when idle. At saturation the policies cannot be told apart in this noise. For a paced writer,
batching saves 36% of the client's CPU and makes fsync 2.5 times as long. The saving is 4% of one core
for a writer of 15 MB/s, and with hundreds of servers there is rarely a second record for the same
server to batch with.
