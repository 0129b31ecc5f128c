# One machine with three replicas (0.1.0)

The commands are those of `0270fed`. [docs/performance.md](../../docs/performance.md) has the current figures.

Six servers, all clients and one virtual disk share an otherwise idle 32-vCPU AMD EPYC guest with Linux 6.18.
Settings are the defaults: three replicas, durable, encrypted, no hints. Writers call fsync every 32 records and
readers verify every byte. Each cell lists alternating runs in order, at commit `e20c8de` unless another is named.
No SeamFS run had a wrong byte or an error. [Another entry](fleet-replicas.md) has the runs on many machines.

```sh
sudo bench/one_machine.py disk /var/tmp --rotation 0    # then 1 and 2; also with --gigabytes 3.5
sudo bench/one_machine.py latency /var/tmp
sudo bench/one_machine.py writers /var/tmp
sudo bench/one_machine.py peers /var/tmp --peer-scripts DIRECTORY --rotation 0
sudo mount -t tmpfs -o huge=always,size=100G tmpfs /mnt
sudo bench/one_machine.py cpu /mnt --gigabytes 16
sudo bench/one_machine.py patterns /mnt --gigabytes 6
```

## The survey against the disk

The disk writes over 4 GB/s until about 13 GB of new blocks, and is then throttled to 0.4 to 0.6 GB/s, at irregular
times ([details](disk-throttle.md)). A survey of 3.5 GB ends before that, and one of 8 GB includes both
states. **While the disk is throttled, the survey saves 0.14 GB/s.** fio writes as many bytes as the three replicas.

| GB/s | 3.5 GB | 8 GB |
|---|---|---|
| Survey, 400 writers and 40 readers, saved | 1.04, 0.94, 1.00 | 0.61, 0.29, 0.34 |
| fio, 1 MiB `O_DIRECT` writes and one fsync | 4.38, 4.29, 4.22 | 0.97, 0.95, 1.09 |
| Survey ÷ (fio ÷ 3) | 0.71, 0.66, 0.71 | 1.88, 0.90, 0.93 |
| 40 writers with a file each and 1 MiB writes, 4 readers | 0.95, 0.93, 0.89 | 0.50, 0.34, 0.45 |
| Survey ÷ that | 1.09, 1.01, 1.13 | 1.22, 0.85, 0.76 |
| Cold sequential read, 8 readers | 2.00, 2.06, 2.18 | 2.20, 2.25, 2.24 |
| Its ratio to fio's sequential 1 MiB reads | 0.44, 0.46, 0.48 | 0.50, 0.46, 0.49 |
| Cold batched gathers, 8 readers | 3.49, 3.47, 3.33 | 3.40, 3.26, 3.26 |
| Their ratio to fio's random 48 KiB reads | 1.42, 1.39, 1.46 | 1.68, 1.33, 1.34 |

The ratios of writes at 8 GB depend mostly on when the throttle acts. A series shortly before this commit gave 1.04,
0.95 and 0.28 of fio ÷ 3, and 0.60, 0.86 and 0.68 of a file per writer. The device gets 3.02 bytes per saved byte.
Unpaced writers queue for it: at 8 GB, fsync takes 0.6 to 0.8 s at the median and 4.0 to 4.7 s at p99.

## Latency

Through the C API, with 400 writers paced to 70% of a peak. Each writes at least 300 records. "Steady" leaves out each
writer's first 16 records, of which three wait for a lease.

| | 70% of the throttled rate | 70% of the mean over 8 GB | tmpfs, 70% of its rate |
|---|---|---|---|
| Saved GB/s | 0.098 | 0.25, 0.25, 0.19 | 1.45, 1.48, 1.49 |
| `write` p50, µs | 28, 28, 28 | 28, 25, 29 | 34, 36, 36 |
| `write` p99, µs | 328, 336, 319 | 385, 377, 377 | 1,080, 1,310, 1,310 |
| Steady `write` p99, µs | 184, 184, 180 | 254, 242, 270 | 803, 983, 983 |
| fsync p50, ms | 2.1, 2.1, 2.0 | 6.0, 11, 3.3 | 20, 18, 19 |
| fsync p99, ms | 6.7, 6.6, 7.1 | 3,290, 4,290, 1,400 | 37, 33, 39 |
| From write to a verified read on another node, p99, ms | 28, 28, 27 | 3,890, 6,040, 1,910 | 115, 109, 105 |

The second column's load exceeds what the throttled disk takes. The first is `seamfs bench survey --writers 400
--readers 40 --rate 98MB --bytes 6GB`.

| One record on an idle cluster, medians | Six runs |
|---|---|
| `write` and fsync, ms | 1.33, 1.30, 1.12, 0.98, 1.12, 1.12 |
| Local write and `fdatasync` into preallocated space, ms | 0.36, 0.33, 0.28, 0.25, 0.31, 0.31 |
| Ratio | 3.7, 3.9, 4.0, 4.0, 3.6, 3.6 |

## Without the disk (tmpfs)

400 writers and 40 readers, 16 GB into recycled segments. CPU time is the limit
([details](wake-ups-and-cache-misses.md)).

| | Saved GB/s | Core-seconds per saved GB: clients | Servers |
|---|---|---|---|
| Encrypted | 2.09, 2.12, 2.14 | 4.2, 4.3, 4.4 | 9.6, 9.7, 9.7 |
| Without payload encryption | 2.22, 2.23, 2.34 | 4.3, 4.3, 4.1 | 8.3, 8.4, 8.0 |
| `byte_roofline`: only the copies, checksums and file writes | 6.86, 7.00, 7.32 | 4.6, 4.5, 4.3 in all | |

A second 32-vCPU guest, with Linux 7.3, is faster. These surveys have 8 GB, at commit `cb3191e`:

| | Saved GB/s | Core-seconds per saved GB: clients | Servers |
|---|---|---|---|
| Encrypted | 3.42, 3.38, 3.51 | 2.4, 2.5, 2.4 | 5.8, 6.0, 5.8 |
| Without payload encryption | 3.58, 3.78, 3.69 | 2.3, 2.2, 2.2 | 4.9, 4.9, 4.9 |
| `byte_roofline` | 11.9, 12.0, 11.6 | 2.6, 2.6, 2.7 in all | |

That guest uses BBR. Linux's default congestion control, CUBIC, takes 6% to 10% less of the servers' CPU time.

Other patterns on the first guest, in runs of about 2 s, as ratios to the survey's 1.8 to 2.0 GB/s:

| [Option](benchmark-method.md#workload) | Ratio |
|---|---|
| `--random-sizes` | 0.75, 0.74, 0.75 |
| `--uneven 20` | 0.93, 0.93, 1.01 |
| `--split-writes` | 0.97, 0.96, 1.00 |
| `--rewrite-header` | 0.98, 0.97, 1.00 |
| `--files 8` | 1.03, 0.99, 1.02 |
| `--poll` | 0.97, 0.94, 0.98 |

## Other file systems

16 writers and 2 polling readers on 18 FUSE mounts. Each system has six storage daemons and three replicas. Runs start
with an unthrottled disk and last 8 s, or 4 s with an fsync after every record, so these are not sustained rates.

| Saved MB/s | fsync every 32 records | SeamFS ÷ it | fsync every record | SeamFS ÷ it |
|---|---|---|---|---|
| SeamFS, first series | 574, 701, 585 | | 206, 239, 204 | |
| CephFS 16.2 with LazyIO, without readers | 253, 245, 222 | 2.3, 2.9, 2.6 | 63, 70, 67 | 3.3, 3.4, 3.0 |
| SeamFS, second series | –, 545, 553 | | –, 196, 208 | |
| CephFS with `fuse_disable_pagecache` | 97, 89, 89 | –, 6.1, 6.2 | 46, 44, 37 | –, 4.5, 5.6 |
| GlusterFS 10.3 | 96, 81, 91 | –, 6.7, 6.1 | 8, 7, 7 | –, 28, 30 |
| MooseFS 3.0 with synchronous chunk files | –, 32, 33 | –, 17, 17 | –, 9, 9 | –, 22, 23 |

LazyIO is not coherent, and default CephFS gave polling readers stale and wrong bytes. One MooseFS run saved nothing,
for an unknown reason, which ended its round. While the host's CPUs were contended, a series shortly before this
commit gave 1.8, 1.6 and 2.5 times LazyIO, and 4.6, 1.7 and 2.8 with an fsync after every record. At full speed,
SeamFS's two readers are 0.2 to 0.6 s behind at p99.

## Writer counts

8 GB and 40 readers, commit `c0bd3c8`. All are limited by the disk.

| Writers | Saved GB/s | Until all have connected and written, s |
|---|---|---|
| 100 | 0.281, 0.290, 0.577 | 0.3, 0.3, 0.3 |
| 400 | 0.289, 0.263, 0.278 | 0.9, 0.9, 0.8 |
| 1,000 | 0.275, 0.281, 0.261 | 1.8, 1.9, 2.0 |

## Thirty minutes at full load

`bench/soak.py seamfs DIRECTORY -- --writers 100 --readers 10 --bytes 4GB`, one run on an 8-vCPU machine,
commit `d62ad87`. It wrote, verified and deleted 274 surveys, without a failover or an expired session.

| | First minute | Minutes 2 to 30 |
|---|---|---|
| Saved GB/s, mean of a minute's surveys | 0.65 | 0.63 to 0.87 |
| Largest server, of a budget of 2,048 MiB | 668 MiB | 737 MiB at minute 9, 745 at the end |
| Largest client, with a 64 MiB cache | 58 MiB | 59 MiB |
