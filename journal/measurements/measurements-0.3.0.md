# Measurements of release 0.3.0

These figures are of 0.3.0 or its development builds, and were in the manual until 0.4.0. Runs are durable and encrypted, and readers verify every byte.

## One machine

An idle 32-vCPU AMD EPYC guest without AVX-512:

| | 0.3.0 | 0.2.0 |
|---|---|---|
| 16 servers on tmpfs, 400 writers, 40 readers: saved GB/s | 2.84, 2.68, 2.78 | 1.81, 2.26, 2.22 |
| Server core-seconds per GB | 5.5, 5.8, 5.6 | 11.8, 7.9, 7.9 |
| 40 servers on tmpfs, 40 of 400 writers at 15 MB/s: fsync p99, ms | 22, 25, 22 | 113, 90, 111 |
| Server core-seconds per GB | 6.7, 7.1, 6.9 | 11.0, 11.1, 11.2 |
| TCP segments per record | 6.9, 6.9, 6.9 | 12.0, 12.2, 12.2 |
| 6 servers on one disk, one writer with an fsync per record: p50 and p99, ms, median of nine runs | 1.0, 3.5 | 1.0, 3.9 |

CPU time limits the first row. Only moving the same bytes (`byte_roofline`) reaches 5.7 GB/s.

```sh
bench/cpu_cost.py build/release/bin/seamfs /dev/shm --servers 16 -- --writers 400 --readers 40 --bytes 16GB
bench/cpu_cost.py build/release/bin/seamfs /dev/shm --servers 40 -- --writers 400 --readers 400 \
    --writer-slice 0:40 --reader-slice 0:40 --rate 6GB --duration 10 --file survey
bench/one_machine.py latency /var/tmp
bench/core_scaling.py build/release/bin /dev/shm --gigabytes 16
```

### segyio and other write patterns

```sh
sudo bench/write_patterns.py /mnt --gigabytes 3
sudo bench/delay_loopback.py 2 bench/write_patterns.py /mnt --gigabytes 3    # 2 ms between all nodes
```

Three runs on an idle 32-vCPU machine with Linux 6.18 and six servers on tmpfs. segyio writes 1,000 traces.

| | Loopback | 2 ms round trip |
|---|---|---|
| One segyio writer, MB/s | 67, 78, 80 | 59, 51, 59 |
| The same ÷ `pwrite` on that mount | 0.48, 0.40, 0.41 | 0.47, 0.44, 0.43 |
| `segy_survey.py` with three writers, time ÷ that on a local disk | 2.6, 2.8, 2.1 | 7.1, 6.4, 8.0 |
| Survey of 16 writers and 2 readers, GB/s | 1.20 to 2.21 | 0.67 to 1.06 |
| 6 channels per writer at random slots ÷ the survey | 1.05, 0.91, 1.00 | 1.17, 1.02, 0.92 |
| 16 channels | 1.11, 1.20, 0.89 | 1.00, 0.88, 0.95 |
| 64 channels | 1.11, 0.92, 1.01 | 0.97, 1.01, 0.91 |
| Batches of records without a pattern | 0.79, 0.78, 0.77 | 0.84, 0.83, 0.81 |

Each pattern is compared with the surveys just before and after it, which differ by up to 28%.
A single segyio writer waits for no server, but makes seven FUSE requests per trace where `pwrite` makes two.
With several, each trace reads the end of another node's trace twice, at two round trips each.

### Readers and small files

```sh
sudo TMPDIR=/dev/shm scripts/isolate.sh bench/remote_client.sh
```

Clients reach twelve servers on tmpfs at a round trip of 2 ms, on one 32-vCPU machine. The versions alternated, and other guests
slowed the first three of the six runs. The first eleven rows are one thread on a mount.

| | 0.3.0 | 0.2.0 |
|---|---|---|
| Records in file order, MB/s | 267, 389, 394 | 206, 198, 358 |
| Ten spaced writers in turn | 225, 371, 402 | 289, 208, 354 |
| Ten adjacent writers | 232, 347, 346 | 125, 125, 177 |
| Ten scattered writers | 207, 296, 296 | 181, 183, 237 |
| Blocks of 10 KiB, as tar reads | 80, 139, 131 | 85, 80, 133 |
| Blocks of 1 MiB | 610, 813, 880 | 605, 537, 766 |
| Random records, reads/s | 164, 189, 187 | 167, 177, 190 |
| Holes, reads/s | 333, 387, 383 | 84, 85, 92 |
| Extracting 300 files of 47 KB, s | 20.4, 17.1, 16.5 | 21.8, 19.3, 19.4 |
| `ls -l` right afterwards, s | 1.2, 1.1, 1.1 | 4.5, 4.0, 4.1 |
| Archiving them, s | 0.6, 0.4, 0.5 | 9.6, 8.5, 8.4 |
| Following 150 MB/s with `pread_wait_batch`: write to read p99, ms | 130, 122, 122 | 210, 96, 96 |
| The same by polling | 130, 124, 122 | 940, 210, 214 |
| Survey of 8 writers, GB/s | 0.31, 0.47, 0.51 | 0.15, 0.47, 0.46 |
| The same with a file per shot of 32 records each | 0.15, 0.23, 0.25 | 0.10, 0.22, 0.23 |

Through a mount, `fstat` costs the client one round trip, a file's first hole three and each later hole one. Creating, writing and
closing a small file costs five, plus the lookups of its directories.

### Against CephFS

```sh
sudo bench/peers.py /var/tmp PEER_SCRIPTS --peers cephfs-lazyio --gigabytes 3    # --help lists what it needs
```

Each system has six storage daemons on one shared disk, and a FUSE mount for each process. CephFS 16.2 has three replicas, no encryption
and LazyIO. IOR and mdtest have eight ranks. Only SeamFS has the survey's two readers, because LazyIO is not coherent.
The systems alternated **on a 32-core machine at a load of 100 to 300**, so the rates are low and the ratios rough.

| MB/s unless stated | SeamFS | CephFS | Ratio of medians |
|---|---|---|---|
| Survey, 16 writers | 383, 377, 468 | 154, 160, 192 | 2.40 |
| ior-hard, POSIX, write | 268, 338, 650 | 107, 142, 155 | 2.38 |
| ior-hard, POSIX, read | 931, 1073, 1816 | 119, 127, 154 | 8.45 |
| ior-hard, MPI-IO, write | 269, 290, 520 | 115, 96, 85 | 3.03 |
| ior-hard, MPI-IO, read | 1171, 1200, 1211 | 99, 179, 129 | 9.33 |
| ior-hard, HDF5, write | 55, 35, 37 | 73, 115, 104 | 0.36 |
| ior-hard, HDF5, read | 147, 140, 156 | 141, 172, 212 | 0.85 |
| ior-easy, POSIX, write | 287, 513, 533 | 432, 519, 568 | 0.99 |
| ior-easy, POSIX, read | 1860, 4080, 4331 | 422, 1071, 1045 | 3.90 |
| ior-easy, MPI-IO, write | 420, 464, 725 | 355, 403, 429 | 1.15 |
| ior-easy, MPI-IO, read | 2873, 2406, 4167 | 410, 664, 620 | 4.63 |
| ior-easy, HDF5, write | 364, 689, 511 | 334, 411, 353 | 1.45 |
| ior-easy, HDF5, read | 2305, 2409, 2179 | 344, 663, 682 | 3.48 |
| NetCDF-3, write | 37, 34, 58 | 23, 30, 32 | 1.25 |
| NetCDF-3, read | 34, 55, 87 | 85, 75, 100 | 0.65 |
| NetCDF-4, write | 70, 115, 171 | 52, 57, 93 | 2.00 |
| NetCDF-4, read | 100, 139, 269 | 68, 105, 94 | 1.48 |
| tar, one file, extract | 70, 82, 149 | 22, 32, 39 | 2.57 |
| tar, one file, create | 131, 88, 97 | 113, 166, 156 | 0.62 |
| tar, small files, extract: files/s | 12, 12, 13 | 42, 45, 45 | 0.27 |
| tar, small files, create: files/s | 437, 383, 636 | 128, 158, 171 | 2.77 |
| `ls -l`: files/s | 364, 842, 745 | 113, 88, 102 | 7.29 |
| mdtest, creation: files/s | 76, 118, 101 | 113, 143, 191 | 0.71 |
| mdtest, stat: files/s | 844, 1261, 895 | 98, 128, 147 | 7.02 |
| mdtest, read: files/s | 515, 894, 657 | 650, 827, 839 | 0.79 |
| mdtest, removal: files/s | 99, 240, 116 | 3, 3, 3 | 36.86 |

Without LazyIO, CephFS wrote ior-hard at 9 MB/s and the survey at 16, in one run. Where SeamFS is behind:

- HDF5 puts metadata between IOR's datasets at irregular intervals, so the writes have no stride to lease ahead.
- NetCDF-3 and tar read 8 or 10 KiB per call. Each is a FUSE request, where CephFS uses the kernel's page cache.
- A create and each change of an attribute are durable on return. tar makes four such calls per file.

### Protections

```sh
PYTHONPATH=python bench/protection_cost.py build/release/bin/seamfs /dev/shm --bytes 16GB
```

A protected directory, a reservation, read-only readers, 1,000 files in the trash and 200 revoked certificates do not change the
survey's rate. Six alternating runs of 40 writers and 4 readers, on an idle 32-vCPU machine with six servers on tmpfs:

| | GB/s | Core-seconds per GB, all processes |
|---|---|---|
| With none | 1.02 (the machine's first run), 2.54, 2.59, 2.47, 2.72, 2.32 | 13.9, 9.8, 9.3, 9.8, 9.0, 10.0 |
| With all | 2.63, 2.51, 2.68, 2.62, 2.58, 2.61 | 9.4, 9.4, 9.2, 9.4, 9.4, 9.4 |

The script also enables write-once and a quota, which these runs lacked. Their checks take 0.3% of the servers' CPU time in [a profile](../measurements/write-once-and-quota-cost.md).

### Sealed files

Repeated depth slices of a sealed 2.4 GB file, each through a new mapping, take 0.99 to 1.20 times as long as on local ext4, and
the first takes 2.65 times (`bench/depth_slices.py`; one run on a busy 32-core machine, six servers on tmpfs).

### Overload and double failures

These ran on a busy 32-core machine.

| Case | Result |
|---|---|
| A group's primary and a backup killed, with 5.3 million references, its share of a 2 TB survey (`bench/index_failover.py`) | The longest fsync takes 0.44 s with four members, and 9.9 s with three, where inline bytes add their copy time. One run each, on tmpfs and a busy machine. |
| 160 writers on eight throttled disks that 16 saturate | 0.94 of the peak rate. Servers use up to 163 of 256 MiB, and clients their cache plus 14 MiB. |
| All disks 17 times slower for 15 s | The rate is back after 1 to 2 s, or 2 to 7 s if each writer has only about 1 MB/s. |

### Measure your machine

[`seamfs bench survey`](../../docs/benchmark.md) runs on any cluster. These start their own, and need root and fio:

```sh
sudo mount -t tmpfs -o huge=always,size=100G tmpfs /mnt
sudo bench/one_machine.py cpu /mnt --gigabytes 16 --rotation 0    # then 1 and 2
sudo bench/one_machine.py cores /mnt --gigabytes 8
sudo build/release/bin/byte_roofline /mnt
sudo bench/one_machine.py disk /var/tmp --gigabytes 4 --rotation 0
sudo bench/one_machine.py degraded /var/tmp --gigabytes 4
sudo bench/one_machine.py latency /var/tmp
```

## Many machines

[fleet-spans.md](fleet-spans.md) names the code of the runs on 80 servers, and [fleet-40-servers.md](fleet-40-servers.md) that of the others. Runs that are compared with 0.2.0 alternated with it.

**Hardware.** Virtual machines on shared hosts, with 24 GB of free disk and processors that differ by up to a factor of 2. The round trip
is 2 ms. Traffic passes through user-space tunnels that use the machine's own cores. Servers have 4 vCPUs, except in the clusters of 24, where they have one.
With both directions busy (`bench/network_roofline.py`), the median server
receives 300 to 340 MB/s with 4 vCPUs, and 118 with one. Several writers share a machine, each a process with its own cache.
Clocks agree within tens of milliseconds, which write-to-read latency includes.

### Throughput

| | 80 servers | With 0.2.0 | 40 servers | With 0.2.0 |
|---|---|---|---|---|
| Writers, readers, seconds | 400, 80, 60 | | 200, 40, 15 | |
| Saved GB/s | 8.50, 8.70, 8.81 | 4.91, 5.22, 5.68 | 5.12, 4.82 | 3.19, 3.29 |
| fsync p50, ms | 64, 63, 63 | 115, 109, 103 | 56, 57 | 90, 88 |
| fsync p99, ms | 193, 185, 172 | 264, 235, 185 | 113, 126 | 189, 180 |
| Write to read p99, s | 3.5, 1.0, 1.2 | 0.33, 0.29, 0.23 | 0.32, 1.2 | 0.29, 0.24 |
| Server core-seconds per GB | 6.4, 6.3, 6.1 | 10.6, 10.0, 9.5 | 5.5, 6.0 | 9.4, 9.1 |

The servers store 1.3 bytes for each saved byte.

### Paced writers

80 servers, 400 writers at 6 GB/s and 40 readers, for 10 s. All writers call fsync at the same moments. Its p99 is 210 ms, and
write-to-read p99 is 587 ms. The first second saves 4.3 GB.

Readers with one thread and one `pread` per record keep 150 MB/s each. Their write-to-read p99, in runs of 14 s:

| | C API | Mount |
|---|---|---|
| 8 readers that follow ten writers each, on 40 servers | 0.53 s | 0.54 s |
| 2 readers in file order, on 24 servers | 1.1 s | 1.1 s |

### Other workloads

40 servers, 40 writers and 8 readers, in runs of 2 to 4 s.

| GB/s | 0.3.0 | 0.2.0 |
|---|---|---|
| The survey | 1.55, 1.66, 1.87 | 1.25, 1.23, 1.22 |
| Polling readers (`--poll`) | 1.95, 1.82, 1.82 | 1.36, 1.35, 1.31 |
| Their write-to-read p99, s | 0.43, 1.68, 0.33 | 0.69, 0.72, 0.60 |
| Header updates (`--rewrite-header`) | 0.95, 0.91, 0.94 | 0.82, 0.80, 0.80 |
| Writes without a pattern (`--random-slots`) | 0.61, 0.54, 0.54 | 0.49, 0.47, 0.47 |
| A file per shot, of 33 records per writer (`--shots`) | 0.30, 0.43, 0.39 | 0.34, 0.25, 0.30 |
| Reading single records (`--verify --batch 1`) | 2.18, 2.13, 2.19 | 1.46, 1.57, 1.41 |
| An fsync per record, 200 writers | 0.47, 0.34 | 0.33, 0.36 |

### A long run

24 servers saved 15 surveys in 30 minutes at full load, 1.16 TB in all, while the oldest was deleted. The rate stayed between 0.62 and
0.69 GB/s. From the tenth minute on, the largest server had 777 to 800 MiB resident. No session ended, and status, sampled every 2 s,
always showed full redundancy. Two servers were [demoted](../../docs/slow-servers.md) mildly, for delays of 100 to 300 ms that were not injected.

After a restart of every server in turn, the last survey's 75 GB verified again, and `seamfs holes` took 27 s beside that.
Deleting and purging 230 GB freed the space within 7 s.

### Faults

On 80 servers, 400 writers saved 840 GB at 6 GB/s while 40 readers followed. Two servers were killed at once after 10 s, one disk was
limited to 14 MiB/s, a writer machine was cut off for 30 s, a server was restarted and the managers were cut off for 60 s. No application saw
an error and no operator acted. The connected writers saved at least 0.97 of their rate in every 20 s, and their longest fsync took 0.37 s.
Write-to-read p99 was 487 ms, and all data had its full redundancy at the end.

On 24 servers at 0.3 GB/s, about half of their peak, each fault was aimed at the file's current primary for 8 s, three times.
A factor is relative to what the survey needs of that server.

| Longest fsync, s | 3 times too slow | 10 times | 100 times |
|---|---|---|---|
| Disk; the last is 10 operations a second | 0.51 | 0.69 | 1.78 |
| Link | 0.65 | 0.81 | 1.46 |
| CPU | 0.79 | 2.22 | 1.32 |

| Fault | Result |
|---|---|
| The primary is killed | The longest fsync takes 0.96 s. |
| It and a backup are killed at once | 0.80 s early in a survey. With 5.3 million references in a group of three, its share of 2 TB, 12.8 to 16.0 s (`bench/index_failover.py`). |
| A writer machine is cut off for 60 s while its primary is killed | Nothing is lost. |
| All machines lose power in mid-survey, and two servers never return; one run | All 5.9 GB of saved records verify. The 8 groups that had both servers wait for `seamfs accept-loss`, and then continue from their third copy. |

### Repair

On 40 servers in two disjoint sets of 20, a lost server's fragments are rebuilt at 250 MB/s in an idle cluster, which is half of what the set's links
allow. Under a survey at 2.9 GB/s, the rate rises from 63 to 112 MB/s within 10 s. The survey keeps its rate, and fsync's p99 rises from 105 to 138 ms.
[Overlapping sets](../decisions/overlapping-sets.md) are now the default. With them, 120 simulated servers rebuild one 4.2 times as fast.
