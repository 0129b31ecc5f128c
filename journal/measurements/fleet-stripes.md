# Stripes on 6 to 160 machines

The figures of 0.2.0 are at the end. None is from the last commit: the series ran while repair and
collection were being written.

| Series | Code |
|---|---|
| Against 0270fed on 24 servers, slow parts, managers cut off, 2.0 GB/s paced | About 2bb9016, with `stripes = true`; no repair or collection yet |
| 30 minutes on 24 servers, client cut off, unpaced slow disk | 5f61762 with `stripes = true` and the link rule of `slow-targets.md` |
| 12, 80 and 160 servers | bcda4de, with the wider index of cd999f8 |
| 6 servers, destroyed servers | b2fb685 |

## Against three replicas, 24 servers

Unpaced, 400 writers and 40 readers, a new cluster for each run. Saved GB/s:

| Round | 0270fed | Stripes | Three replicas, new code |
|---|---|---|---|
| 1, 15 s | 0.72 (the machines' first run) | 2.83 | |
| 3, 20 s | 1.09 | 3.02 | 1.24 |
| 4, 20 s | 1.21 | 2.88 | 1.05 |

Round 2 was invalid: some machines started late, so their readers timed out and ran into the next cluster.
Server CPU fell from 17 to 9 core-seconds for each GB, and disk writes from 3.08 to 1.34 bytes for each byte.
With replicas every disk wrote the same amount. With stripes the busiest wrote about twice as much as the
idlest, so part of the gain comes from following the machines' speeds.

On 6 servers with disks limited to 80 MiB/s, stripes saved 0.321, 0.319 and 0.313 GB/s, and 0270fed 0.167, 0.113
and 0.12. Its second and third runs had fsyncs of over 10 s, which we did not explain, so the fair ratio is 1.9.

The replica control has equal weights. Neither speed-weighted replicas nor the primary as the stripe writer
was built.

## Eight index groups were too few

The prototype had one group committing references for 2.7 to 4.4 GB/s, so eight looked ample. On 160 servers
one file reached only 4.2 GB/s with 400 writers and 5.5 with 1,000. With 48 groups it reached 5.9 and 8.1.
A file now gets 8 groups for every 26 targets. We tried no other widths.

## What limits 80 and 160 servers

Not found. The median fsync is 115 ms on 80 servers and 94 ms on 160, although the average server uses half a
core to one core. A writer saves 1.5 MB for each fsync, which gives the measured 5.0 and 5.9 GB/s. CUBIC without slow
start after idle, in place of BBR, gave 5.6 GB/s unpaced on 80 servers, in one run; the 5.0 was paced at 6.15.

Suspects, none tested:

- Each stripe draws a new set, so a writer uses each of its 80 to 160 connections rarely. Staying with one set
  would keep 20 of them warm.
- An fsync waits for the slowest of up to 32 groups, each with three members that no writer can avoid.
- The tunnels are slower in a cluster of more than 256 machines, which this was.

We stopped the 2 TB run after its first 562 GB, since it could not reach its rate.

## Demotions without a fault

After the link rule was corrected, 30 minutes at full load still had 20 demotions on 24 servers. The first 17 were 13 for
timer delays of 13 to 53 ms and 4 for disk delays of 13 to 17 ms. The hosts are shared, so the delays are real, but
they are too mild to deserve a demotion, and each one moves primaries. A client that is cut off during such a move
loses its session to the file's next writer; that happened in two of our three runs with a cut-off client, both
before the link rule was corrected. The tolerated delay of 10 ms needs to rise, and a new primary needs a way to
keep a silent client's leases.

## The figures of 0.2.0

### Throughput

Servers receive at least 1.28 bytes for each saved byte, so the network's limit is about 265 MB/s per server.

| Servers | Writers + readers | Client machines | Saved GB/s | MB/s per server | Disk bytes per saved byte |
|---|---|---|---|---|---|
| 24 | 400 + 40 | 45 | 2.56 to 3.52, median 3.27 (26 runs of 62 s) | 136 | 1.35 |
| 80 | 400 + 40 | 90 | 5.0 | 63 | 1.40 |
| 80 | 1,000 + 40 | 90 | 5.8 | 73 | 1.38 |
| 160 | 400 + 60 | 140 | 5.9 | 37 | 1.40 |
| 160 | 1,000 + 60 | 140 | 8.1 | 51 | 1.45 |

On 24 servers, alternating with 0.1.0, stripes saved 2.8 and 2.4 times as much. On 6 servers with disks
limited to 80 MiB/s they saved 0.31 to 0.32 GB/s in three runs, and 0.1.0 at best 0.17. From 80 servers on, an fsync
of about 100 ms limits each writer, and 400 writers do not sustain 6 GB/s.

### Paced writers

| Servers | Writers | GB/s | Readers | fsync p50, p99 (ms) | Write to read p50, p99 (ms) | Disk bytes per saved byte |
|---|---|---|---|---|---|---|
| 24 | 400 | 2.0 | C API | 107, 436 | 235, 654 | 1.42 |
| 24 | 100 | 1.5 | C API | 61, 124 | 103, 226 | 1.39 |
| 12 | 60 | 0.9 | C API | 57, 90 | 103, 164 | 1.46 |
| 12 | 60 | 0.9 | Mounts | 63, 96 | 721, 2,047 | 1.45 |
| 12 | 60 | 0.9 | C API, polling ahead | 55, 96 | 654, 1,946 | 1.46 |

### Faults

24 servers and 400 writers at 60% of the peak. Each survey was back at its rate within 3 s. The longest fsync
of a healthy run is 1.1 s.

| One server's | Longest fsync when 3, 10 and 100 times too slow |
|---|---|
| Disk | 0.8, 1.8 and 1.4 s |
| Link | 0.9, 2.0 and 1.7 s |
| CPU | 1.3, 1.4 and 1.6 s |

| Fault | Result |
|---|---|
| One disk 10 times too slow, unpaced for 30 s | 0.90 of the healthy rate |
| Managers cut off for 300 s, at 0.9 GB/s | Longest fsync 0.28 s |
| A client machine cut off for 60 s, at 1.5 GB/s | It loses nothing, provided that [no primary changes](../../docs/guarantees.md#absent-clients) meanwhile |
| Two servers destroyed at 1 GB/s, then a power loss of all other machines on disks that drop unsynced writes | The operator runs `seamfs accept-loss`. All 35.7 GB that were saved verify, and with `remove-server` the cluster is healthy within 40 s. |

Under full load these machines are [demoted](../../docs/slow-servers.md) without any injected fault, about 20 times in
30 minutes on 24 servers, for CPU or disk delays of tens of milliseconds.
