# Detecting slow targets

## Problem

On 24 separate servers, one disk limited to 20 MiB/s cut a file from over 1.1 to 0.17 GB/s, and status said
Healthy. A fault of 100 times must be bypassed within 2 s. Healthy machines differ by a factor of 2, and at
full load none may be demoted.

## Options

| Option | Result |
|---|---|
| Commit on two of three | Not built. Under R4 one old disk could then lose a saved write. |
| Compare latencies only | Not built. At full load all queues form at the slowest server, however small its deficit. |
| Compare bytes per busy time only | Not built. Group commit keeps a healthy disk busy too, and a link has no busy time. |
| An outlying delay **and** a rate below what was carried before | Chosen. A healthy bottleneck carries its usual rate. |
| Return on a timer or on small probes | Not built. An idle disk with a third of its rate answers quickly, so it would flap. |
| Return after a load test at 80% of the expected rate | Chosen. |

At 60% load, a resource that becomes 3 times slower carries 0.55 of its earlier rate, so the threshold is 0.67.
Against the peers' rate it is 0.6 × 0.67 = 0.4, which tolerates a factor of 2.5. Severe faults need 1.1 s of evidence.
That leaves 0.5 s for the old primary's lease, and lets the failure detector, at 0.9 s, take dead servers first.

Demotion needed no protocol change. The planner unassigns the target, and a primary treats an unassigned slow
member as unreachable while two servers remain.

## What failed

The scenario has 24 cases: disk, sending, receiving and CPU, at 3, 10 and 100 times, with replicas and with stripes.

| Version | Cases that pass | Lesson |
|---|---|---|
| Delay above 4 medians, one rate per link | 11 | A disk that is 100 times slower leaves its peers idle, so there was no median: fsync took 3.1 s. |
| Keep the peers' last delays; a rate per direction; 3 medians; load tests spread over 12 peers | 16 | With two test peers, a CPU case had a later p99 of 144 ms; now 56. |
| Count sent bytes when they leave the queue; 256 bytes per message, not 4 KiB; a lower ratio at lower load; disk service rate; 400 ms link rule | 21 | Stripe writers keep a slow target's queue short, which hid it. |
| Smooth the rate over 0.4 s | 21 | Noise was the wrong guess: 6.2 s became 5.9 s. The link simply carried 0.67 of its earlier load. |
| Assume 15% headroom of links while the cluster has no bottleneck | 23 | 5.9 s became 2.6 s. |

The changes within one row were not measured separately. The thresholds were fitted to this scenario.

## Results in the simulator

Eight servers, disks at 60%. Seconds until the demotion, and the longest fsync.

| Fault | 3×, replicas | 10× | 100× | 3×, stripes | 10× | 100× |
|---|---|---|---|---|---|---|
| Disk | 2.6, 0.4 | 1.3, 1.1 | 1.1, 1.3 | 3.5, 0.2 | 1.5, 0.7 | 1.2, 1.2 |
| Sending | 4.6, 0.5 | 1.4, 1.3 | 1.3, 1.4 | never, 0.1 | 1.4, 0.1 | 1.4, 0.2 |
| Receiving | 2.8, 0.3 | 1.3, 1.1 | 1.1, 1.2 | 2.9, 0.2 | 1.2, 0.2 | 1.2, 0.2 |
| CPU | 2.9, 0.5 | 2.1, 0.6 | 1.8, 1.0 | 2.6, 0.3 | 1.5, 0.6 | 1.2, 0.9 |

After 5 s the rate is 0.99 to 1.01 of the healthy one, and p99 at most 1.5 times. The exception is the link
that is never demoted: it still carries its reads, and p99 is 2.1 times the healthy one.

## Results with real processes

Eight servers in network namespaces on one machine, on tmpfs, with `tbf` links, a preloaded rate limit for
writes and SIGSTOP cycles. The machine had a load of about 100 on 32 cores, so rates and p99 say little.

| Fault | Demotion, s | Longest fsync, s |
|---|---|---|
| Disk 3×, 100×, replicas | 2.5, 1.3 | 0.7, 1.9 |
| Disk 100×, stripes | 1.3 | 1.4 |
| Sending 10×, replicas, twice | 1.6, 1.6 | 1.8, 1.5 |
| Sending 100×, replicas, three times | 1.6, 1.7, 1.7 | **2.2, 2.1, 2.1** |
| Receiving 100×, replicas | Down at 0.9, demoted at 3.8 | 1.1 |
| Receiving 10×, stripes, twice | 6.5, 4.7 | 1.0, 0.7 |
| CPU 3×, replicas; 10× and 100×, stripes | 2.8; 2.2, 1.6 | 0.4; 1.6, 0.7 |

These runs saved every 4 records. With 32, healthy fsyncs took up to 1.8 s on these 30 MB/s disks, and up to 3.0 s in a fault.

No target returned while its fault lasted, and each returned 8 to 13 s after the repair. No healthy server was
demoted, nor in two runs of 40 s at full load with one disk and one link at half speed.

Sending at 100× misses the 2 s. Crediting the probe's first 400 ms gained 0.14 s in the simulator and nothing here,
probably because the target's reports cross the slow link too. Reports by its peers would avoid that.

## Healthy links on separate machines

The first runs on 24 machines demoted healthy servers four times, for link delays of 17 to 51 ms against
medians of 4 to 7 ms. Stripe writers give a slower machine less load, and the detector read that as a link
that does not carry its expected rate. The handovers also ended the sessions of a client machine that was cut
off at the time.

A floor of 80 ms for link delays missed the scenario with an inbound link three times too slow (p99 149 ms
against a limit of 118). What separates the two is history: a slower machine has had its smaller share from the
start. Below 80 ms the share must now have fallen by a third. All scenarios pass with that.

## Details of the design

These describe commit cb35149c.

### Detection

A target's **delay** is the longest of these. All are measured on real traffic.

| Delay | Measured by |
|---|---|
| The time for which a commit waits for this member alone. The wait for the first backup counts against the primary. | The primaries |
| The round trip of heartbeats, as most of its peers see it | Its peers |
| The median latency of fragment puts, and that of gets | Clients, which add it to their later requests |
| The latency of a disk write, with its queue | The target |

Targets report once per second, and six times while they see a delay above 40 ms or have lost two thirds of their load. The cause is the CPU if the
target's timers are late, otherwise the disk if that explains a third of the excess, and otherwise the link.

A target is **late** while its delay exceeds 40 ms and twice the median of the servers, except in these cases:

- The delay is below 100 ms, unless it writes less than two thirds of its recent peak rate, and the cause is the disk or the delay exceeds three times the median.
- The timers of most servers are 40 ms late, and the delay is below four times the median.
- The cause is the disk, which is at most 2.5 times slower than the median while it is busy.
- The cause is the link or the CPU, it writes more than it recently has without such a delay, no timer is 100 ms
  later than elsewhere, and no heartbeat is 250 ms late. Two thirds of that rate rule out a stall.

These exceptions protect a hot group and the bottleneck of an overloaded cluster. A machine that stalls under load can still be demoted.

Late time counts twice while a disk writes at less than a fifth of the median speed, because writers soon avoid that disk.
