# The survey's speed against the baseline

The former `survey` suite of `bench/one_machine.py` on an idle 32-vCPU machine, three alternating runs of the tag `baseline`
and of `c0bd3c8`. [docs/performance.md](../../docs/performance.md) has the current figures.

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
[storage-write-path.md](../decisions/storage-write-path.md), [write-back.md](../decisions/write-back.md) and
[encryption.md](../decisions/encryption.md).

**Cold gathers regressed** to about half, and were still at 1.27 to 1.35 GB/s at `1660e6e`. The first
guess, the buffer pool's move to huge pages, was wrong: strided read-ahead fired inside batches and made
2.6 times the requests. Commit `9f4c205` fixes it. On a busy machine, alternating, the rate went from
1.38, 1.29 and 1.24 to 1.92, 1.73 and 1.54 GB/s.

## A wrong reference

The first fio reference wrote 8 GB without a sync and reported 2.3 to 3.9 GB/s, which put the survey at a
quarter of the disk. Every workload landed near 0.3 GB/s, sequential files too, and shorter ones ran
faster, so the suspect was the disk. With the survey's 24 GB and a final fsync, fio gives 0.83 to 0.87 GB/s.
The change was in both the size and the sync, so their shares are unknown. Against the short reference,
the survey is still at a quarter. The figures of 0.8 GB/s and more in other journal entries come from
runs of a few GB. That reference was still misleading: see [disk-throttle.md](disk-throttle.md).

## The later changes together

tmpfs, 400 writers, 40 readers and 16 GB into recycled segments, alternating. The first old run followed the guest's
first use of that memory.

| | `756ec11` | `5deb8dd` |
|---|---|---|
| Encrypted, saved GB/s | 1.29, 1.83, 1.85 | 2.09, 2.12, 2.14 |
| Its core-seconds per GB, clients and servers | 20.6, 15.0, 15.3 | 13.8, 14.0, 14.1 |
| Without payload encryption | 2.06, 2.07, 2.12 | 2.22, 2.23, 2.34 |
| Its core-seconds per GB | 12.7, 13.0, 12.6 | 12.6, 12.7, 12.1 |

`byte_roofline` gives 6.9 to 7.5 GB/s on this guest, against 11.8 on the one, with a newer kernel, where the changes
were developed. The rates near 3 GB/s in other entries are from that one.

## Targets

At `e20c8de`, except for the last two rows (`c0bd3c8`).

| Target | Measured | |
|---|---|---|
| 0.85 of fio ÷ 3 | 1.88, 0.90 and 0.93 over 8 GB; 0.66 to 0.71 before the throttle | Met over 8 GB, missed before the throttle |
| 0.9 of a file per writer | 1.22, 0.85 and 0.76 over 8 GB; 1.01 to 1.13 before the throttle | Missed over 8 GB in two runs of three, met before the throttle |
| 2 times CephFS with LazyIO, 5 times the coherent peers | 2.3 to 2.9, and 6.1 or more | Met; 1.6 to 2.5 on a contended host |
| With an fsync after every record, 3 times the fastest peer | 3.3, 3.4 and 3.0 times LazyIO | Narrowly met; 1.7 to 4.6 on a contended host |
| tmpfs: 6 GB/s, and 3 encrypted | 2.2 to 2.3, and 2.1; on a faster guest 3.6 to 3.8, and 3.4 to 3.5 | 6 missed; 3 met on the faster guest only |
| p99 of `write` under 100 µs | 319 to 336 µs, or 180 to 184 without the first records, at 0.098 GB/s | Missed |
| p99 of fsync under 50 ms, and from write to read under 250 ms | 7 and 28 ms at 70% of the throttled rate; 33 to 39 and 105 to 115 on tmpfs | Met; seconds at 70% of the mean over 8 GB, which overloads the throttled disk |
| Idle write and fsync at most 3 times local | 3.6 to 4.0, medians. The earlier 3.0 to 3.2 divided a median by a mean. | Missed |
| Untuned patterns keep half the rate; polling costs under 10% | 0.74 to 1.03; 2% to 6%, on tmpfs | Met |
| Cold reads 0.8 of fio | Gathers 1.33 to 1.68; sequential 0.44 to 0.50 | Met for gathers, missed for sequential reads |
| 1,000 writers keep 0.8 of the rate of 100 | 0.98, 0.97 and, against one unusually fast run, 0.45 | Met in two runs of three |
| 1,000 writers start within 5 s | 1.8 to 2.0 s | Met |
