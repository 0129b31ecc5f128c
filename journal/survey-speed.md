# The survey's speed against the baseline

`bench/one_machine.py survey` on an idle 32-vCPU machine, three alternating runs of the tag `baseline`
and of `c0bd3c8`. [docs/performance.md](../docs/performance.md) has the current figures.

| | Baseline | `c0bd3c8` |
|---|---|---|
| Survey, saved GB/s | 0.265, 0.286, 0.286 | 0.289, 0.263, 0.278 |
| Core-seconds per GB, clients | 14.9, 10.0, 10.4 | 6.0, 7.3, 6.4 |
| Core-seconds per GB, servers | 19.7, 15.5, 16.4 | 12.6, 15.1, 13.5 |
| File per writer, GB/s | 0.313, 0.323, 0.315 | 0.333, 0.324, 0.324 |
| 1,000 writers, GB/s | 0.323, 0.256, 0.288 | 0.275, 0.281, 0.261 |
| Their startup, s | 5.9, 5.7, 5.4 | 1.8, 1.9, 2.0 |
| 70% load, p99 of `write`, ms | 1.00, 1.05, 1.05 | 0.93, 0.89, 0.84 |
| 70% load, p99 of fsync, ms | 24, 21, 22 | 24, 10, 13 |
| 70% load, p99 from write to read, ms | 36, 28, 71 | 13, 10, 11 |
| Idle fsync, p50, ms | 1.08, 1.08, 1.08 | 1.18, 0.95, 1.11 |
| 16 + 2 mounts for 10 s, GB/s | 0.504, 0.468, 0.495 | 0.508, 0.483, 0.484 |
| The same with fsync after each record | 0.141, 0.125, 0.200 | 0.156, 0.163, 0.144 |
| Cold sequential read, GB/s | 1.67, 1.58, 1.49 | 1.74, 1.62, 1.78 |
| Cold gathers, GB/s | 2.20, 1.99, 2.16 | 0.95, 1.12, 1.31 |

The saved rate did not change, because the baseline already fills this disk. The gains are in CPU time,
startup and tail latency. Each change's own gain is in [cpu-per-record.md](cpu-per-record.md),
[storage-write-path.md](storage-write-path.md), [write-back.md](write-back.md) and
[encryption.md](encryption.md).

**Cold gathers regressed** to about half, and were still at 1.27 to 1.35 GB/s at `1660e6e`. The first
guess, the buffer pool's move to huge pages, was wrong: strided read-ahead fired inside batches and made
2.6 times the requests. Commit `9f4c205` fixes it. On a busy machine, alternating, the rate went from
1.38, 1.29 and 1.24 to 1.92, 1.73 and 1.54 GB/s. It was not measured again on the idle machine, so the
table of targets has the figures from before the fix.

## A wrong reference

The first fio reference wrote 8 GB without a sync and reported 2.3 to 3.9 GB/s, which put the survey at a
quarter of the disk. Every workload landed near 0.3 GB/s, sequential files too, and shorter ones ran
faster, so the suspect was the disk. With the survey's 24 GB and a final fsync, fio gives 0.83 to 0.87 GB/s.
The change was in both the size and the sync, so their shares are unknown. Against the short reference,
the survey is still at a quarter. The figures of 0.8 GB/s and more in other journal entries come from
runs of a few GB.

## Targets

| Target | Measured | |
|---|---|---|
| 0.85 of fio ÷ 3 | 0.87 to 1.00 | Met |
| 0.9 of a file per writer | 0.81 to 0.87 | Missed |
| 2 times CephFS with LazyIO, 5 times the coherent peers | 2.4, and 7.1 or more | Met |
| With an fsync after every record, 3 times the fastest peer | 2.0, 3.1 and 3.6 times LazyIO | Met in two runs of three |
| tmpfs: 6 GB/s, and 3 encrypted | 1.8 to 2.0, and 1.5 to 1.7 | Missed |
| p99 of `write` under 100 µs | 840 to 930 µs, in runs so short that 3% of the writes wait for a first lease | Missed |
| p99 of fsync under 50 ms, and from write to read under 250 ms | 10 to 24, and 10 to 13 ms | Met |
| Idle write and fsync at most 3 times local | 3.0 to 3.2 | Narrowly missed |
| Cold reads 0.8 of fio | Sequential 0.71 to 0.87, gathers 0.69 to 0.84 | Missed in two runs of three |
| 1,000 writers keep 0.8 of the rate of 100 | 0.98, 0.97 and, against one unusually fast run, 0.45 | Met in two runs of three |
| 1,000 writers start within 5 s | 1.8 to 2.0 s | Met |
