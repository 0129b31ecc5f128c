# Repair in partial sums, with a guaranteed share

## The problem

Repair wrote 5 to 15 MB/s under a survey on 140 uneven servers. A set then ran its minimum of one task for each member, and a fixed count gets
a smaller share the longer the queues are. More tasks raised fsync's p99, because each rebuild sent 12 fragments into one link at once.

## Options

`tests/scenarios/repair_pacing_test.cc`, with production packing options and a survey at 60% of its peak. Each figure is one deterministic run.
The rate is the rebuilt bytes as a share of the link capacity that the survey leaves. The aim is 1/26 for 12 + 3, and 1/18 for 8 + 3.

| Servers, code | Decoding | Rate | fsync's p99 over the healthy one | Idle share of the links |
|---|---|---|---|---|
| 14, 8 + 3 | At the destination, tasks of up to 56 ms | 1/11.4 | 2.0 | 0.61 |
| 14, 8 + 3 | Partial sums | 1/13.0 | 1.1 | 0.60 |
| 20, 12 + 3 | At the destination, tasks of up to 60 ms | 1/18.1 | 2.5 | 0.73 |
| 20, 12 + 3 | Partial sums, transfers of up to 15 ms | 1/19.0 | 1.8 | 0.64 |
| 20, 12 + 3 | Partial sums, 12 ms with writers and 20 ms without | 1/19.0 | 1.5 | 0.71 |

Partial sums do not reduce the bytes: there are still k transfers. They remove the burst, and the destination needs only a twelfth of the link, which
matters when few servers may take the fragment. The chain is ordered by failure domain, so it enters each rack once. Decoding at the destination
remains as the fallback, because only it can find a wrong source or bypass a holder.

A chain is a nested request, so it needs no state, timeout or connection of its own. Codes with cheaper repair were not built. They need a
new format, or more than k sources.

## From 20 to 120 servers

`RepairScaleTest`, with overlapping sets, 12 + 3 fragments and links of 3.2 MB/s. Each figure is one deterministic run.

| Servers | Under the survey, MB/s | Of the capacity that it leaves | Duration | p99 over the healthy one | Idle, MB/s |
|---|---|---|---|---|---|
| 20 | 1.31 | 1/19.5 | 8.1 s | 1.5 | 3.4 |
| 40 | 2.52 | 1/21.5 | 4.1 s | 1.4 | 6.7 |
| 80 | 3.50 | 1/32.6 | 3.1 s | 1.3 | 10.0 |
| 120 | 5.06 | 1/34.6 | 2.0 s | 1.2 | 11.3 |

The last two missed 1/26. The lost disk has the same bytes in every row, and the task count starts at one and rises by 6% every 250 ms. These short repairs
therefore probably measure their start. [Longer ones](../measurements/repair-on-machines.md#from-20-to-120-simulated-servers) confirm that. With disjoint sets, 40 servers had 1.31 MB/s.

## The share

Each worker reports the rate at which it stores new fragments. The pacer raises the task count until repair transfers a multiple of that.
Under a saturating survey on 14 servers, two of which are lost:

| Share | Repair's share of the links | Survey, in batches a second | Its p99 |
|---|---|---|---|
| 1/8 for all stripes | 0.26 | 456 | 92 ms |
| 1/2 for those that lack two fragments | 0.41 | 388 | 152 ms |

## A slow holder

A chain is as slow as its slowest holder, whereas a destination that decodes prefers the sources that have answered it. These are the seconds of an idle
repair on 14 simulated servers, one of which has a slower link. Each figure is one deterministic run.

| That link's rate | Decoding at the destination | Partial sums | Partial sums of the first k sources that answer an empty Get |
|---|---|---|---|
| 1 | 2.1 | 2.5 | 3.0 |
| 1/4 | 2.6 | 6.5 | 4.6 |
| 1/10 | 7.2 | 15.0 | 10.7 |
| 1/30 | 19.4 | 53.1 | 32.6 |

The empty Gets were not kept. They also lowered the share of the links from 0.40 to 0.35 after the loss of two servers under a saturating survey.
Chains now [leave out the holders that delayed earlier ones](../measurements/repair-on-machines.md#the-changes).

## The demoted server

The guess had been that a repair gets a healthy server demoted while it saturates the links. The manager already ignored links during a repair.
On 20 servers the demotion came after the repair had ended: the detector's averages still had its delays, and the
write rate fell. The exception now lasts as long again as the repair did, up to 6 s.

## Scrub

The parity check rebuilt each parity fragment, which transfers k × m = 36 fragments for 12 + 3. One chain through all holders would transfer 15.
The code is linear, so a linear hash of each fragment suffices: 15 disk reads, and 15 KiB. A plain XOR of blocks would miss swapped blocks, so
the blocks have pseudorandom coefficients. The store's own scrub had a fixed limit of 64 MiB/s, and now pauses only beside writes.

On six real servers on four shared cores, built with `-O1`, a scrub of 0.6 million records of 528 bytes took 46 µs of CPU for each record. One of 5.3 million had
not ended after 200 s and 104 µs for each. The collector was widening stripes in both runs, and used two cores before the second began. With such
short records a scrub is still limited by the CPU. Records of full size were not measured.
