# From 6 to 320 servers

The results are in [fleet-replicas.md](fleet-replicas.md). This entry has the steps, the bottlenecks and the mistakes.

## The machines

Raw TCP rate with both directions busy, in MB/s for each machine: 106 to 150 with 1 vCPU, 188 to 254 with
2, 218 to 378 with 4, and 253 to 298 with 8. With 1 and 2 vCPUs the CPU is saturated by the tunnels, and
20 to 37% of it is stolen by the host. So SeamFS and the network compete for the same cycles, and the raw
rate is a roofline that no program which also encrypts and writes to disk can reach there.

## First attempt: 2 vCPUs

By the raw rates, 2-vCPU machines were the cheapest way to 6 GB/s. That was a wrong guess.

| Servers | Raw MB/s, mean | Saved GB/s | MB/s per server | Of the roofline |
|---|---|---|---|---|
| 6 | 219 | 0.23 | 39 | 0.53 |
| 24 | 221 | 0.66 | 27 | 0.37 |
| 96 | 184 | 1.23 | 13 | 0.21 |

The 96-server step did not scale, so we stopped there to find out why.

- **Not small packets.** `TcpOutSegs` was four times `TcpInSegs`, which suggested that BBR's pacing cut
  records into small segments. Those counters belong to the tunnel's outer connections. The inner device
  carried about 2,000 packets a second of 9 to 13 KB.
- **Not the number of peers alone.** The raw rate with 95 peers for each machine (median 180 MB/s) equals
  that with 8.
- **The slowest server.** Two of 96 machines had 45% steal time, and one of them a mean flush latency of
  461 ms against 30 to 50 ms on most. The median server was 30% idle. Chunks are dealt evenly, so everyone
  waits for the slowest. With 4 vCPUs the host's work for a machine no longer competes with it (1% steal),
  and the same step gave 3.36 GB/s.
- **Handshakes.** 400 writers took 11.3 s to start, with 13 processes on a machine and 96 connections each.
  The system's OpenSSL configuration preferred P-384. X25519 cut a handshake from 8.6 to 1.3 ms and the start
  to 5.2 s.
- **First touch of memory** was 7 to 13% of a server's CPU while its payload cache filled.
- **The data directory on a loop device** cost little: 0.22 GB/s against 0.23.

One run at this step was invalid: it reused a file name, so readers verified the previous run's bytes and
reported a latency of 150 s.

## Found before the machines were used

The scale simulator (1,000 clients, 300 servers) showed 104,000 idle probes a second, since limited to five
a second for each client, and that copying the map for each subscriber held the manager's lock for longer
than its term, since serialized once.

## The full fleet

The first run at 320 servers held 6.15 GB/s to 2 TB. Two things showed:

- `seamfs status` flickered to "Unavailable", because one backup lease of thousands lapsed for an instant.
  A group now counts as not serving only when that lasts.
- Write-to-read p99 was 1.14 s against a goal of 1 s. One reader had 5.6 s, and 0.5 s in the next run on the
  same machine. A reader needs 154 MB/s and the slowest machines carry 159, so one that falls behind catches
  up slowly. We did not prove that this was the cause, and did not repeat the run.

## What remains

Throughput per server halves from 6 to 320 servers, and reaches 0.25 to 0.55 of the roofline. With 6 servers
an fsync's 32 records travel in a few batches. With 320, each is its own message to its own server, and the
slowest of 320 machines has half the mean raw rate. Placement weighted by measured speed would address the
second cause. It is not built.
