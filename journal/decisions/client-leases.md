# Leases for writes with and without a pattern

All figures are from `seamfs bench survey` with 6 servers on one disk of a 32-core machine that other
work loaded (load average 60 to 110), so only large differences mean something.

## Pattern detection

Two records would give a stride, but any two random writes of one size would too, and a wrong guess
costs a request to every group and revokes for other writers. So the third record starts the
speculation. A strided lease costs the same for any slot count, so the first one has 4,096 slots: a
writer of a 2 TB survey asks four times in all. A sequential pattern needs three equal or eight unequal
adjacent writes, because a file header, a trace header and samples are adjacent too, and a lease beyond
them would cover the neighbours' records.

400 writers with 532 records of 4,700 bytes each, header and samples in separate writes: 5 round trips
per writer (0.0094 per record), none once the pattern was learned, and no revoke.

## Other patterns

64 writers, 6 readers, 1 GB, three alternating runs, sorted. Measured at `e6f5aba`.

| Pattern | Saved GB/s | Median over the survey's |
|---|---|---|
| Survey | 0.69, 0.88, 1.19 | 1 |
| `--split-writes` | 0.70, 0.95, 1.00 | 1.07 |
| `--files 4` | 0.79, 0.96, 0.98 | 1.09 |
| `--poll` | 0.90, 0.98, 1.02 | 1.11 |
| `--rewrite-header` | 0.64, 0.94, 1.01 | 1.06 |
| `--random-sizes` | 0.31, 0.67, 0.67 | 0.76 |

With `--uneven 20` for 2 s, the steady rate was 0.55 and 0.62 GB/s, against 0.69 and 0.83 for the survey.
The overall rate was 0.33 and 0.49: the benchmark's slowest writers idle for 19 times their last fsync
interval, also when the others have finished.

## The patterns on a quiet machine

The low rate with uneven writers came from the workload. A 4 GB run on tmpfs saved 2.33, 1.60, 0.06, 0.02 and 0.00 GB in
its five seconds, while the survey saved 2.4 to 2.6 GB/s. So the system ran at nearly the survey's rate, and then waited for
a few slow writers that had multiplied one long fsync by 20. The patterns are now compared in timed runs, and a slow
writer's pause ends with the run. A run with `--bytes` still has that tail.

`bench/one_machine.py patterns DIRECTORY --gigabytes N` at `30d5a84`: 400 writers, 40 readers, encrypted, three rounds.
Ratios are to the mean of the surveys before and after the patterns. Each run lasts 1 to 2 s, so the disk's figures are
within its burst, far above its sustained rate.

| | tmpfs, N = 5 | Disk, N = 3 |
|---|---|---|
| Survey before, GB/s | 3.27, 2.96, 3.15 | 1.30, 1.34, 1.45 |
| Survey after, GB/s | 3.33, 2.32, 3.09 | 1.47, 1.42, 1.52 |
| `--random-sizes` | 0.54, 0.63, 0.60 | 0.96, 0.96, 0.88 |
| `--uneven 20` | 0.89, 0.92, 0.86 | 0.99, 0.86, 0.96 |
| `--split-writes` | 0.96, 1.09, 0.98 | 1.04, 1.03, 0.97 |
| `--rewrite-header` | 0.97, 1.01, 1.00 | 0.93, 0.96, 0.94 |
| `--files 8` | 0.95, 1.05, 1.02 | 0.96, 0.90, 1.10 |
| `--poll` | 0.97, 1.14, 1.05 | 0.94, 0.96, 0.95 |

The slow second survey of the second tmpfs round raises that round's ratios by 12%. Random sizes cost a lease round trip
per record, which triples the writers' CPU time.

## A header that all nodes rewrite

This first ran at 0.15 GB/s against the survey's 0.61 and 0.58 (one run). Each header write needed the
lease, and each handover costs a revoke, a flush and its commit, so the writers took turns at about 100
per second.

| Option | Result |
|---|---|
| Hand the lease over once the flush is ordered, before its commit | Not built: unsafe, see below |
| Send the write with its lease request, and resend both after a failover | Not built: unsafe, see below |
| Complete a queued write when a concurrent write of the same bytes commits | Chosen: 0.59 against 0.68 and 0.76 in the first run after it. Revokes per record fell from 0.033 to about 0.001 |

The first two share a counterexample. A's bytes are committed, but the reply is lost in a failover. A
holds no lease to report, so B writes and saves the same bytes. A resends, and readers see A, B, A. A
resend is harmless only while its sender holds the lease. Ruling this out needs replicated duplicate
detection per request. Without a pattern, `write` would also still wait one round trip, so the gain
would be one message per record.

The chosen option has no such case, because the overwritten write is never sent. If its reply is lost,
it has not returned yet and simply asks again.

## Sending a patternless write with its lease request

Commit `4cdf717` has a safe form, and the next commit removes it. The flush follows the lease request in the same
message. The primary accepts it only if it has granted the lease at once; otherwise the client takes the ordinary path.
`write` returns with the grant, and only from then on may the flush be resent. If the route changes before the grant
arrives, `write` fails with `EIO`, and its bytes may or may not be written.

`--random-sizes`, three alternating runs, saved GB/s:

| Workload | Lease first | With the lease request | Ratio of the medians |
|---|---|---|---|
| 400 writers on tmpfs, unencrypted, fsync after every record | 1.11, 1.19, 1.21 | 1.30, 1.38, 1.34 | 1.13 |
| The same, fsync every 32 records | 1.70, 1.68, 1.76 | 1.74, 1.77, 1.62 | 1.02 |
| The same, no fsync until the end | 1.66, 1.78, 1.47 | 1.60, 1.65, 1.56 | 0.97 |
| 2 writers on disk, fsync after every record | 0.041, 0.037, 0.037 | 0.042, 0.043, 0.041 | 1.14 |
| The same, no fsync until the end | 0.217, 0.256, 0.251 | 0.151, 0.157, 0.164 | 0.63 |

With 2 writers, the median `write` rose from 0.25 to 0.46 ms, because the grant waits behind the payload, and
without fsync the servers' CPU time more than doubled, because each record became its own commit. The simulator
found no wrong byte, but 37 of the seeds that ran failed because a fault turned a write into an error. The lease
comes first, as before. A longer round trip than the loopback's would favor the other side for writers that sync
every record; that was not measured.

| Other attempts for patternless writes | Result |
|---|---|
| A write that waits for its lease sends the request from its own thread | Kept. 2 writers: 0.29, 0.32, 0.32 against 0.26, 0.25, 0.27 GB/s. 400 writers: 1.87, 1.88, 1.84 against 1.82, 1.81, 1.84 |
| Earlier dirty chunks travel with the next lease request to their server | 1.68, 1.61 against 1.61, 1.80 GB/s. Not committed |

## Strided read-ahead

A scan of 240-byte trace headers through the C API, one `seamfs_pread` each, three alternating runs:
740, 721 and 675 µs per header without it, and 57, 58 and 63 with it.

Cold reads of a 2 GB interleaved survey by 4 readers, two runs, against `fio` with `O_DIRECT`:

| Read | GB/s | `fio`, GB/s | Ratio |
|---|---|---|---|
| Sequential, against 1 MiB requests | 1.10, 0.97 | 1.33, 1.37 | 0.83, 0.71 |
| Batched gathers, against 48 KiB requests | 0.89, 0.76 | 1.21, 1.24 | 0.73, 0.61 |

The servers were restarted once, before the header scans, so their caches may have served part of these.
