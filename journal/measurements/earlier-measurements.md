# Measurements of 0.1.0

These figures were in the manual of 0.1.0, which stored three replicas of every byte. They describe the commits
that they name, not the current code.

## Failover

On [separate machines](fleet.md) with default settings, at commit d62ad87. `seamfs bench survey` was paced
at 70% of the peak measured before. No application saw an error. `bench/failover.py` injects a kill or a
pause into a local cluster.

| Fault, ten times | Servers, writers, rate | Longest fsync |
|---|---|---|
| SIGKILL, restart after 1.5 s | 6, 100, 215 MB/s | 0.54 s |
| Pause for 2.5 s | 24, 200, 510 MB/s | 1.11 s |
| Cut off for 2.5 s | 24, 200, 510 MB/s | 1.02 s |

A killed primary's groups stall for 0.4 to 0.5 s, the rest of its lease. On a saturated cluster the backlog
adds to the stall (2.3 s after a pause), and a resync copies at least an eighth as much as the clients write. A
group that loses a second member before that stalls until one returns.

## Mount and call latency

One 32-vCPU virtual machine with a local cluster of 6 servers and default settings. Other work kept its
load average between 25 and 70, so the figures are noisy. They date from shortly before commit d686602.
[Namespace calls](#control-plane) were measured again later.

`seamfs bench survey --mount … --writers 16 --readers 2 --bytes 2GB` on 18 mounts saved 0.67, 0.78 and
0.82 GB/s. Alternating runs through the C API saved 0.81, 0.78 and 0.94 GB/s.

Latency in µs on the idle machine at commit 082fd35, from `build/release/bin/call_latency` and
`bench/call_latency.py`. Each cell lists the medians of three runs. The file has 470 MB. `stat` and `open`
take the same time on a file of 47 KB.

| Call | C API | Python | Mount |
|---|---|---|---|
| `stat` | 390, 526, 519 | 527, 522, 483 | 700, 729, 717 |
| `fstat` | 337, 345, 358 | 345, 347, 341 | 346, 437, 480 |
| `open` and `close` | 131, 167, 147 | 182, 192, 169 | 814, 872, 912 |
| Header scan: 240 bytes of each record | 1.7, 2.0, 2.6 | 6.1, 7.9, 6.0 | 31, 39, 39 |
| Scan of whole records | 3.0, 3.8, 3.5 | 8.2, 9.6, 8.4 | 70, 71, 70 |
| Hot reread, 240 bytes | 1.0, 1.1, 1.0 | 5.6, 7.4, 5.5 | 39, 41, 40 |
| Hot reread, one record | 1.7, 1.9, 1.7 | 6.7, 8.9, 6.4 | 47, 44, 64 |
| Hot reread, 1 MiB | 23, 29, 25 | 36, 37, 36 | 283, 267, 261 |
| Header scan in batches of 1,000, per header | 6.2, 7.7, 7.4 | 9.6, 5.5, 7.6 |  |

A scan's median is a read-ahead hit, while a batch's figure includes its round trips. A cached read through
FUSE costs a thread wake-up, so small reads are much faster through the library. While requests arrive back to
back, one worker of the mount polls for the next one for up to 120 µs, which keeps a core busy.

A directory of 100,000 files, one run each. Each namespace change is an etcd transaction, and concurrent
changes share one. The kernel serializes a mount's changes to one directory.

| Operation | Per second |
|---|---|
| Create, Python package, 256 threads | 1,170 |
| Unlink, Python package, 256 threads | 1,180 |
| Create through a mount (300 more files) | 57 |
| List, mount | 18,900 |
| List, Python package | 16,800 |

| Outside program | Result |
|---|---|
| IOR, 8 ranks on 8 mounts, `-w -W -r -R -C -e -t 47008 -b 47008 -s 3000` (1.05 GiB), POSIX | No errors. Writes 825 MiB/s, reads 533 MiB/s |
| The same with MPI-IO (MPICH) | No errors. Writes 857 MiB/s, reads 689 MiB/s |
| Collective MPI-IO, `-s 300` | No errors. Writes 351 MiB/s, reads 136 MiB/s |
| `fsx -R -W -N 1000000`, 3 servers on tmpfs | Passed in 56 minutes, on a build of about commit d5c0044 |
| fio with verify, cp, rsync, tar, segyio | Pass in `tests/cluster/test_applications.py` |

## Message counts at fleet size

From `seamfs_scale_simulator` with its default parameters.
Counts at commit 3d977f7, with 0.1 to 0.3 ms of latency in each direction and no limit on bandwidth
or CPU. The last column is simulated time, so it shows the protocol's timeouts and no overload.

| Phase | Frames/s | Of those, the manager's | Frames per record | Longest fsync |
|---|---|---|---|---|
| Idle, 3 s | 95,680 | 3,280 | | |
| Load, 2 s | 960,198 | 3,280 | 7.50 | 21 ms |
| Power loss of a server, 2 s | 954,460 | 5,319 | 7.46 | 1.19 s |
| Crash of the leading manager, 4 s | 966,306 | 3,158 | 7.55 | 22 ms |

Under load a record costs 1 flush, 2 log entries, 1.03 releases and 1 read, and no lease request,
revoke or callback. Heartbeats between servers are 84,000 of the idle frames per second. Starting
costs one lease report and one lease request for each pair of a writer and a group. At the start
the manager sends 143 MB of map snapshots.

## Control plane

Local cluster with six servers, on one disk of a 32-vCPU machine whose other work kept the load
average between 36 and 55. The figures are noisy, and date from shortly before commit f90e8b7.

| Measurement | Result |
|---|---|
| `seamfs local up`: first start; after SIGKILL of every process (one run each) | 1.3 s; 3.8 s |
| Takeover after the leader is killed, paused, or killed with its etcd member (one run each) | 1.6 s, 1.3 s, 1.5 s |
| Longest fsync of `seamfs bench survey --writers 8 --readers 2 --rate 30MB` across those three faults | 10 ms |
| The same, across one paused and three killed etcd members | 53 ms |

Namespace calls of the Python package, on three servers on tmpfs, at a load average of 23 to 78, two runs
at about commit 5629f3e:

| Measurement | Result |
|---|---|
| One thread, median: create and close; unlink; truncate | 7 and 9 ms; 8 and 10 ms; 13 and 18 ms |
| Creates by 64 threads of one client | 1,450 and 1,670/s |
