# Many machines with three replicas (0.1.0)

All runs use default settings (three replicas, durable, encrypted), 47,008-byte records, no hints and an
fsync every 32 records. Readers verify every byte, and no run had a wrong byte, an error or a revoke.
Each figure is from one run of `seamfs bench survey` in [slices](../../docs/benchmark.md#several-machines).

**Hardware.** Virtual machines on shared AMD EPYC hosts, with 4 vCPUs, 16 GiB and 25 GB of free disk. The
round trip is 2 ms. Traffic passes through user-space tunnels that use the machine's own cores, and raw
rates differ by a factor of up to three between machines. Several writers share a machine, each a process
with its own cache. Clocks agree within tens of milliseconds, which write-to-read latency includes.

## Scaling

Unpaced, for 30 s. A saved byte enters servers three times, so the roofline is the servers' raw rate
(`bench/network_roofline.py`, both directions busy) divided by three.

| Servers | Client machines | Writers + readers | Raw MB/s of a server: mean (range) | Roofline GB/s | Saved GB/s | MB/s per server | Of the roofline | Commit |
|---|---|---|---|---|---|---|---|---|
| 6 | 12 | 100 + 12 | 278 (230–319) | 0.56 | 0.31 | 51 | 0.55 | d62ad87 |
| 24 | 18 | 200 + 27 | 301 (202–403) | 2.41 | 0.73 | 30 | 0.30 | d62ad87 |
| 96 | 50 | 400 + 40 | 255 (178–324) | 8.16 | 3.36 | 35 | 0.41 | 50a1b8a |
| 320 | 90 | 400 + 90 | 314 (159–539) | 33.5 | 8.25 | 26 | 0.25 | 50a1b8a |

![Saved GB/s and the network roofline by server count](fleet-replicas.png)

Every server gets the same share of a file, so the slowest machine sets the rate. At 320 servers the
readers of the unpaced run fell up to 11 s behind.

## A 2 TB survey

320 servers, 400 writers on 50 machines and 40 readers on 40, at commit 50a1b8a:
`--writers 400 --readers 40 --bytes 2000GB --rate 6150MB`.

| | |
|---|---|
| Saved | 2.000 TB in 325 s: 6.15 GB/s; the worst second had 3.6 GB |
| `write` p50, p99, max | 0.04, 0.61, 345 ms |
| fsync p50, p99, max | 30, 239, 1,663 ms |
| Write to verified read p50, p99, max | 73, 1,141, 6,650 ms. The p99 of 38 readers was under 1 s; two had 1.5 and 5.6 s. |
| Lease round trips per record | 0.00006 |
| Failovers and expired sessions | 0 |
| Power loss of all 413 machines afterwards | Every group served 7.5 s after the restart command. All bytes and the size verified, at 16 GB/s. |

The servers' disks in this run kept unsynced writes across the power loss, so it shows recovery time at
size. [Fault tests](../bugs/tests/fault-test-findings.md) cover disks that drop them.

## Faults at 6 GB/s

The same cluster and rate, for 800 GB.

| Time | Fault | Recovery |
|---|---|---|
| 32 s | A server loses power for good | Replaced after the 60 s replacement timeout. Full redundancy 99 to 104 s after the fault; the last seconds were without load. |
| 50 s | Another is cut off for 15 s | Caught up within 20 s of its return |
| 55 s | A writer is killed | Its standby wrote 11 s later, once the session had expired |

The longest fsync of a healthy writer took 1.18 s. Every 5 s interval saved at least 5.8 GB/s, and at
least 6.0 GB/s during the rebuild. One reader had a p99 of 9.9 s, which fits the standby's delay. The p99
of the 39 others was at most 0.86 s.

## 1,000 writers

96 servers and 60 client machines, all with 2 vCPUs, shortly after commit b109041; 1,000 writers and 20
readers on one file, paced. The manager's load depends on the number of nodes, not on the record rate.

| Flushes per second | Manager requests per second | etcd transactions per second |
|---|---|---|
| 4,400 | 1,210 | 4.4 |
| 17,600 | 1,205 | 4.3 |

## Sizing

**Calculated, not measured.** At a saved rate R, with every record read once, the servers together write
3R to disk, receive 3R and send 3R. The table allows 70% utilization with one server down, for servers
with four NVMe disks of 2 GB/s each and 100 Gbit/s. The table assumes that a server process handles 0.8 GB/s of replica
writes with 3.5 cores for each GB/s, a little worse than measured ([tmpfs, one machine](one-machine-replicas.md)), so a host of
32 cores runs eight of them, in one `failure_domain`, and carries 6.4 GB/s.

| Saved rate | Replica writes | Server processes | Hosts (8 processes, 32 cores) | Raw capacity per 2 TB survey |
|---|---|---|---|---|
| 6 GB/s | 18 GB/s | 48 | 6 | 6 TB |
| 24 GB/s | 72 GB/s | 144 | 18 | 6 TB |

Readers are served from memory while they lag by less than a server's payload cache divided by its share
of R. Raise `memory_mib` to cover the lag that you expect. Use servers of equal speed and size.
