# Repair on separate machines

## The question

Repair wrote 135 MB/s on 64 noisy machines, against an aim of 590. Does the pacer hold it there, or do the chains or the machines allow no more?
One machine cannot tell, because its processes share cores and have no links. The smallest cluster with overlapping sets has 40 servers.

## Method

40 servers and 12 writer machines of 4 vCPUs, encrypted, on real disks. 125 writers save 2 GB/s, without readers. Two servers are killed, and the
replacement timeout is 5 s. Each figure is a window of 10 or 12 s in one run. Processors differ by up to a factor of 2, and links are tunnels on the same cores.

## The cause

A build that logged the pacer and could fix its count, on links of 214 to 405 MB/s, with 1% stolen CPU on the median server and up to 48% on the worst:

| Tasks for each member | Rebuilt MB/s | Median transfer, ms | fsync p99, ms (150 without repair) |
|---|---|---|---|
| 1.5, after two more losses | 77 | 18 | 210 |
| The pacer: 2.4 | 111 | 14 | 193 |
| 3 | 140 | 12 | 189 |
| 6 | 159 | 22 | 243 |
| 24, after two more losses | 198 | 63 | 235 |

1. **The pacer took every transfer above 12 ms for a queue.** The writers' latency, its other input, had hardly changed. It could also fall by 25% in an update but rise only by 6%,
   so the noise of ten samples pushed it down, and it halved between two passes.
2. **More tasks gained little, although the median server was 40% idle.** They queued at the few slowest servers, one of which is in most chains.

All degraded sets repaired at once, so that suspect was wrong. Listing is a cost but was not the limit: index scans took over half of a server's CPU time
while it repaired without a survey. They cost the same for each packed block, and this run's 16 short files left about three fragments in a block.

## The changes

- Each holder returns how long its nested request took. The destination averages these hops for each holder, and a chain takes the k fastest sources.
  Parity must be computed from the data fragments, so those chains keep the slow holders measured.
- The pacer measures a transfer's time among few tasks. It accepts 1.5 times that, as long as the writers' latency is within 1.12 of the usual one.
  Its steps are equal in both directions, and it keeps its count between passes.

| Simulated, one run each | Before | Fastest holders alone | Both |
|---|---|---|---|
| Idle, one link at a quarter of the rate: share of the links | 0.19 | 0.53 | 0.49 |
| Delays of 1 to 15 ms, 8 + 3, under a survey: share of what it leaves (aim 1/18) | | 1/60 | 1/20 |

The first row's "before" and "alone" used the first pacer of the next table. The second row's "alone" has the new pacer without its rule for long transfers.

| Pacers that were not kept | Result |
|---|---|
| A limit of 40 ms, and a slowdown of 1.4 unless the writers' rate falls | The usual rate was wrong for seconds after any change of load. A saturating survey kept 0.81 of its rate, and p99 rose 2.5 times on 20 servers |
| A slowdown of 1.15 with long transfers | 1/18.4 with long delays, but a saturating survey kept 0.899 of its rate |
| Twice the gain | No faster, and p99 rose 2.07 times on 20 servers |

## The result

Other machines, with links of 172 to 657 MB/s and 18 GB/s in all. The median server had 3 to 9% stolen CPU, and the worst 40 to 68%. The rows ran in this order, once each.
The rates are of the two windows from 11 to 31 s after the kills. The new build still forgot its measurement and halved its count between passes.

| Added delay of each server | Build | Rebuilt MB/s | fsync p99 before and during the repair, ms |
|---|---|---|---|
| None | Old | 176, 129 | 113, 134 |
| None | New | 229, 243 | 111, 155 |
| None | New, with 3 and 1.3 instead of 1.5 and 1.12 | 266, 242 | 107, 147 |
| 3 to 9 ms | Old | 58, 57 | 164, 164 |
| 3 to 9 ms | New | 254, 205 | 120, 189 |

The survey kept its rate in every window that has a report. **The aim of 570 MB/s is still missed, by a factor of 2.4.** Looser limits gain little, so the pacer is no longer the bottleneck.
A raw link rate uses all four cores of these machines, and the median server was 50% busy at 240 MB/s. Four servers with half of their CPU stolen still hold data that parity needs.

## From 20 to 120 simulated servers

The earlier runs of 80 and 120 servers repaired for 2 to 3 s, and mostly measured their start. With the same bytes the new code also gets only 1/28 and 1/34.
`RepairScaleTest` now stores two and three times as much on them.

| Servers | MB/s | Of the capacity that the survey leaves | Duration | p99 over the healthy one |
|---|---|---|---|---|
| 20 | 1.30 | 1/19.8 | 8.1 s | 1.8 |
| 40 | 2.67 | 1/20.4 | 3.9 s | 1.7 |
| 80 | 4.77 | 1/24.0 | 3.8 s | 1.8 |
| 120 | 7.38 | 1/23.9 | 3.3 s | 1.9 |

All reach 1/26. Six times the servers repair 5.7 times as fast.

## Demotions

The five runs had 2 to 13 demotions in 100 s, and marked no running server down. The worst server always had about half of its CPU stolen.
Status says Degraded while a server is demoted for a sustained delay, such as 83 ms against 17 on the others. That was left as it is.

A holder's measured delay does not expire. After one stall it stays last among the sources until a chain needs it, which was found by reading and is not measured.
