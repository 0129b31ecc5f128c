# Release 0.4.0 on one machine

Release builds of cf33f5d4 ran on two otherwise idle 32-vCPU AMD EPYC guests, alternately with 38d0f23 on the first and with c3cd6b0 on the second. Every run is listed.
The host was shared. In the first guest's rounds, the vCPUs waited 30, 0 and 0 s for it under 38d0f23, and 156, 4 and 18 s under cf33f5d4, whose rounds were longer.
In the second guest's, they waited 1, 1 and 32 s under c3cd6b0, and 1, 6 and 343 s under cf33f5d4. That last round includes all runs against CephFS.

## Targets

| Target | Result |
|---|---|
| The survey on tmpfs saves 1.4 times as much as 38d0f23 | **Missed**: 0.97 on a new cluster and 1.06 in a second survey. CPU time is the limit |
| Write-to-read p99 is under 1 s at 80% of that rate | Met in five of six surveys; the other had 1.21 s |
| The survey is timed against both older versions, on tmpfs and on a disk | 2.7 and 3.9 times c3cd6b0; on the disk 1.04 times 38d0f23 |
| One server with 16 disks stores 5 GB/s and serves 3.6 GB/s | Met on tmpfs with 16 cores, and in two of three runs with 12. Reads are 0.8 of the stored bytes by construction |
| Each irregular case saves 0.7 of the regular rate | Met by backlog, corrections and sorting. **Missed** by the other four, at 0.45 to 0.62. Only the C API on loopback was measured |
| An fsync for each record saves 0.5 of it | **Missed**: 0.20, with three times the servers' CPU time for each byte |
| With all protections the survey keeps 0.97 of its rate | The medians' ratio is 1.05, and 1.00 for CPU time. The noise exceeds 3% |
| One copy process is 3 times as fast as rsync | Met: 5.5 times. Several processes and S3 were not measured |
| Through mounts the survey saves 8 times as much as CephFS with LazyIO, and 6 times with an fsync for each record | **Missed**: 3.87 and 1.25. The second was not measured |
| No comparison with CephFS is below 1.0, and small files are extracted at twice its rate | **Missed**: tar's and NetCDF's reads of a large file have 0.20 to 0.69, and extraction has 0.33 and 0.68 |

## The survey

```sh
bench/cpu_cost.py SEAMFS /dev/shm --servers 16 --runs 2 -- --writers 400 --readers 40 --bytes 12GB
bench/cpu_cost.py SEAMFS /var/tmp -- --writers 400 --readers 40 --bytes 4GB
```

The paced surveys add `--rate` with 80% of the round's second survey: 2,200, 2,576 and 2,720 MB/s.

| Survey | Commit | GB/s | Core-s/GB: writers | Readers | Servers | p99 ms: fsync | Write-to-read |
|---|---|---|---|---|---|---|---|
| tmpfs, new | 38d0f23 | 1.54, 3.08, 2.98 | 3.10, 2.47, 2.59 | 3.09, 1.80, 1.95 | 11.81, 5.01, 5.31 | 721, 394, 369 | 2950, 2080, 1410 |
| | cf33f5d4 | 2.77, 2.88, 3.17 | 2.76, 2.52, 2.37 | 1.89, 1.71, 1.62 | 6.21, 5.75, 5.43 | 512, 503, 411 | 3360, 2950, 2820 |
| tmpfs, second | 38d0f23 | 2.66, 3.04, 3.11 | 2.87, 2.56, 2.54 | 2.48, 1.89, 1.91 | 5.97, 5.15, 5.15 | 512, 445, 419 | 3490, 1850, 1780 |
| | cf33f5d4 | 2.75, 3.22, 3.40 | 2.77, 2.43, 2.34 | 1.99, 1.64, 1.58 | 6.24, 5.56, 5.26 | 570, 453, 419 | 3220, 3150, 2550 |
| Paced, new | cf33f5d4 | 2.06, 2.42, 2.57 | 4.03, 3.48, 3.37 | 2.13, 2.00, 1.95 | 6.90, 5.93, 5.70 | 218, 193, 180 | 1210, 772, 940 |
| Paced, second | cf33f5d4 | 2.08, 2.42, 2.55 | 4.01, 3.56, 3.47 | 2.21, 2.05, 2.01 | 6.64, 5.92, 5.81 | 172, 189, 180 | 587, 554, 503 |
| Disk | 38d0f23 | 1.51, 1.50, 1.47 | 3.64, 3.62, 3.80 | 2.69, 2.81, 3.09 | 5.87, 6.03, 6.27 | 604, 654, 554 | 822, 755, 738 |
| | cf33f5d4 | 1.27, 1.72, 1.56 | 4.13, 3.92, 3.91 | 3.12, 2.58, 2.65 | 7.20, 6.24, 6.47 | 772, 445, 461 | 1310, 1170, 856 |
| tmpfs, new | c3cd6b0 | 0.86, 1.32, 1.06 | 6.83, 6.83, 7.89 | 2.33, 2.29, 2.68 | 29.56, 16.53, 18.41 | 990, 621, 705 | 1880, 1140, 1580 |
| | cf33f5d4 | 2.97, 2.86, 2.78 | 2.55, 2.56, 2.72 | 1.72, 1.82, 1.87 | 5.79, 6.03, 6.15 | 411, 411, 554 | 2950, 3490, 3290 |
| Disk | c3cd6b0 | 0.32, 0.38, 0.37 | 8.67, 8.48, 8.92 | 3.63, 3.50, 3.72 | 12.83, 12.39, 13.50 | 4230, 4030, 4540 | 8190, 6710, 7380 |
| | cf33f5d4 | 1.43, 1.56, 1.40 | 4.11, 3.90, 4.10 | 2.87, 2.52, 2.85 | 6.71, 6.19, 6.74 | 570, 461, 638 | 1020, 1140, 1140 |

## One server

`bench/core_scaling.py build/release/bin /dev/shm --disks 16 --cores 12 16`

| | Stored GB/s | Core-s/GB |
|---|---|---|
| One process, 12 cores | 3.91, 5.61, 5.39 | 2.72, 2.11, 2.19 |
| One process, 16 cores | 5.14, 6.26, 6.52 | 2.65, 2.44, 2.37 |
| 16 processes, 16 cores | 5.87, 7.74, 6.89 | 2.62, 2.10, 2.34 |

## Irregular acquisition

`bench/irregular.py SEAMFS /dev/shm --case=OPTION` ran in the first two rounds.

| Option | Share | GB/s | Core-s/GB: servers | Clients |
|---|---|---|---|---|
| None, first | | 2.94, 3.45 | 5.43, 5.20 | 4.26, 4.13 |
| `--backlog=50` | 0.97, 0.81 | 2.76, 2.81 | 5.74, 5.75 | 4.44, 4.16 |
| `--corrections=4` | 0.76, 0.78 | 2.06, 2.60 | 7.30, 6.36 | 5.18, 4.83 |
| `--change-crew=4` | 0.45, 0.52 | 1.33, 1.68 | 7.79, 7.16 | 8.03, 7.35 |
| `--random-slots` | 0.49, 0.55 | 1.55, 1.83 | 6.64, 6.59 | 6.99, 7.15 |
| `--random-sizes` | 0.57, 0.55 | 1.76, 1.84 | 6.39, 6.51 | 6.71, 6.95 |
| `--sort` | 0.74, 0.89 | 2.10, 2.70 | 7.41, 7.15 | 4.25, 4.47 |
| `--shots=53` | 0.62, 0.62 | 1.70, 1.83 | 8.37, 8.47 | 5.28, 5.53 |
| `--fsync-interval=1` | 0.20, 0.20 | 0.60, 0.64 | 16.74, 16.98 | 8.64, 8.69 |
| None, last | | 2.99, 3.27 | 5.36, 5.35 | 4.11, 4.16 |

## Protections

`bench/protection_cost.py SEAMFS /dev/shm --runs 1 --bytes 12GB --revocations 20 --trashed-files 200` has six servers, 40 writers and 4 readers.

| | GB/s | Core-s/GB: all | Managers |
|---|---|---|---|
| Plain | 2.212, 2.950, 2.428 | 10.58, 9.53, 10.24 | 0.125, 0.107, 0.137 |
| Protected | 2.421, 2.721, 2.556 | 10.43, 10.22, 10.06 | 0.137, 0.116, 0.131 |

## Copies

`bench/copy_rate.py SEAMFS /dev/shm` gave 1.29, 1.27 and 1.26 GB/s for `seamfs copy`, and 0.25, 0.22 and 0.23 for rsync. Each cluster has six servers.

## CephFS with LazyIO

`bench/peers.py /var/tmp PEER_SCRIPTS --peers cephfs-lazyio --workloads survey tar netcdf` was stopped by a timeout of 230 s in the second of three rounds.
Both systems were slower in that round. Whether the host's load or the disk's throttle caused it is unknown. Only SeamFS has the survey's two readers. IOR and mdtest did not run.

| MB/s unless stated | SeamFS | CephFS |
|---|---|---|
| Survey, 16 writers, 2 GB | 974, 179 | 252, 143 |
| tar, one file, extract | 119, 68 | 27, 18 |
| tar, one file, create | 132, 60 | 546, 303 |
| tar, small files, extract: files/s | 41, 25 | 124, 37 |
| tar, small files, create: files/s | 500, 344 | 366, 122 |
| `ls -l`: files/s | 782, 473 | 206, 94 |
| NetCDF-3, write | 54 | 21 |
| NetCDF-3, read | 109 | 319 |
| NetCDF-4, write | 187 | 93 |
| NetCDF-4, read | 172 | 251 |
