# The slow survey's cost in the servers

## Question

Where does the CPU time of 400 writers at 300 MB/s go once their batches are a second long? On a loaded machine wake-ups merge, and a smaller survey
overstates the work that grows with time. So this needs the full size on 32 idle cores.

## Method

One 32-vCPU guest, 16 servers on tmpfs, 400 writers and 40 readers, 12 GB, or 9 GB with an fsync for each record. The program was b63f1d44 with the bug fixes and a first
version of the longer batches, without the changes of [idle-writers.md](../decisions/idle-writers.md). One run each. Times and context switches are from
`/proc/*/task/*/schedstat` over 9 to 12 s, and the shares from `perf record -a` over the next such period.

## For each record

| | Slow | `--poll` | An fsync for each record |
|---|---|---|---|
| CPU in all, µs | 1,043 | 1,408 | 2,061 |
| Servers | 580 | 780 | 1,112 |
| Writers, readers | 264, 120 | 316, 236 | 471, 398 |
| Managers and etcd | 80 | 75 | 81 |
| Context switches | 6.4 | 9.7 | 21.5 |
| TCP segments | 9.5 | 13.7 | 19.0 |
| Commits, puts, gets | 0.12, 0.91, 1.0 | 0.19, 1.04, 0.81 | 1.07, 1.69, 0.95 |
| Disk writes | 0.33 | 0.70 | 2.42 |
| Core-seconds per GB until the last write, with the connections' setup | 25.9 | 34.7 | 51.0 |

Two unpaced surveys on that guest cost 20.7 and 15.0 core-seconds per GB. The first had to touch the guest's memory for the first time.

| Share of the profile, % | Slow | `--poll` | An fsync for each record |
|---|---|---|---|
| First touch of memory: segment files on tmpfs | 17 | 16 | 12 |
| The same: the payload cache, until it is full | 14 | 12 | 8 |
| `sendmsg` and `recvmsg`, with their copies | 17 | 18 | 20 |
| Sleeping and waking | 8 | 8 | 13 |
| Encryption, checksums, parity and other copies | 9 | 8 | 8 |
| Managers' supervisors and etcd | 5 | 4 | 3 |
| Fragment listings and RocksDB | 4 | 2 | 0 |
| The rest, in which no function has 2% of the profile | 26 | 31 | 37 |

After the survey with an fsync for each record, conversion and collection kept 6.6 cores busy. They collected 2,200 narrow stripes a second, and compacted 170 MB/s of
segments in which converted bytes had died. So the cheapest conversion is the one that is avoided, which [idle-writers.md](../decisions/idle-writers.md) does.

## What grows with time

That cluster used 0.62 cores while idle: 0.22 in the servers, nearly all for 4,800 heartbeats and replies a second, and 0.40 in the managers and etcd, of which a good part was
[a bug](../bugs/metadata/etcd-probes-reconnect.md). At the full size the servers' part is 0.7 core-seconds per GB, and 0.9 more for 50 s afterwards.
An earlier figure of 12 came from a survey at a quarter of the rate.

## After all changes

`bench/slow_survey.py --idle-seconds 40` on an idle 32-vCPU guest with the same cluster on tmpfs, after a discarded unpaced survey. 90845dad ran three times, alternating with the unpaced survey of b63f1d44.

| Core-seconds per GB | Unpaced, b63f1d44 | Unpaced | 300 MB/s | With `--poll` |
|---|---|---|---|---|
| Writers | 2.6, 2.8, 2.7 | 2.7, 2.7, 3.0 | 5.5, 5.8, 6.0 | 6.4, 6.4, 6.6 |
| Readers | 1.8, 1.9, 1.8 | 1.9, 1.8, 2.0 | 2.8, 2.9, 3.0 | 5.1, 5.2, 5.3 |
| Servers | 7.5, 7.8, 7.5 | 7.6, 7.4, 8.0 | 10.5, 11.0, 11.5 | 13.6, 13.9, 14.0 |
| Servers in the next 40 s | | | 1.5, 1.6, 1.8 | 2.1, 2.3, 2.1 |
| In all | 12.0, 12.5, 12.0 | 12.1, 11.9, 12.9 | 20.3, 21.2, 22.3 | 27.3, 27.8, 28.0 |
| **Over unpaced** | | | **1.67, 1.78, 1.72** | **2.24, 2.34, 2.17** |
| GB/s | 2.85, 2.52, 2.74 | 2.87, 2.86, 2.54 | 0.30 | 0.30 |
| Stored bytes for each byte, at the end | 1.30 | 1.30 | 1.30 | 1.31, 1.30, 1.30 |
| fsync p99, ms | 470, 587, 512 | 394, 537, 570 | 67, 75, 78 | 113, 86, 84 |
| Write to read p99, s | 3.1, 3.9, 2.9 | 3.4, 3.4, 3.4 | 1.3 | 1.2 to 1.3 |

The targets of 2 and 3 hold in every run. The managers and etcd are not counted. The unpaced rate is unchanged within the noise, and so is its [read delay](../decisions/slowest-requests.md#the-read-delay-on-one-machine).

## Not built

| Option | Gain in the slow survey, calculated | Why not |
|---|---|---|
| One exchange of heartbeats for each pair, instead of two | 3% | A lease would count from a reply, and a link that fails in one direction would look different (R2) |
| Heartbeats only between a primary and its backups | Almost none with 16 servers | A new primary would notice a second failure 0.9 s later |
| Heartbeats every 200 ms | 3% | A pause of 285 ms instead of 385 would end a backup lease |
| Waiting for further puts before a disk write | Below 1% | The writers' bursts already put three into each write |
| No timer of 200 ms in an answered `ManagerLink` | 0.5% | Too small |
| Batch reads that send from the calling thread | 0.2%; 1.5% with an fsync for each record | Too small |
| Dropping a cached fragment after its first read | Up to 14%, until the cache would be full | A second reader would go to the disk, and a long survey gains nothing |

**What stands in the way** is the number of messages. A stripe has 14 fragments whether it holds 16 records or 32, and each is one put and one get.
