# Keeping every disk near the median fill

## Problem

A member's weight was its free space over the square of its lateness, so lateness won without limit. On an uneven fleet the fast servers were full
when the cluster was at 70% ([the fleet run](../measurements/fleet-2tb-stripes.md)). Drawing 15 of 20 members without replacement also flattens
the weights, so small disks filled first.

## Options

| Option | Result |
|---|---|
| A member with a deficit gets a fragment of every stripe | Not built. A new server would get six times its share of 2 + 3 stripes in a set of 30. |
| The deficit from the mean fill | Not built. One empty server gives all others a surplus, which overloads it in the same way. |
| The deficit from the median multiplies the weight, up to twice the size | Chosen. It cancels a penalty, and is no large bonus. |
| Avoid slow servers, and let balancing fill them | Simulated, it has the lowest fsync p99, 20 ms against 94, and leaves a spread of 30% against 5%. It writes the slow servers' bytes twice, and did not keep up on the fleet. |

A late fragment in progress, or a failure, still excludes a member at any deficit. A disk that cannot keep up thus limits its own share.
With two parity fragments every stripe waits for every member, so the deficit does not override the exclusion of a late one.

## Results

The selector and the planner alone, until a disk is 90% full (`MemberSelectorTest`):

| Case | Before | After |
|---|---|---|
| Largest spread of fill; 4 of 20 members take ten times the median | 75% | 5.9% |
| The same; 4 of 20 disks have a quarter of the size | 26% | 2.5% |
| Share of an empty server beside 29 that are 80% full, over the mean | 4.1 | 1.9 |

Without demotion, one disk or link that becomes 3, 10 or 100 times too slow gives these longest fsyncs, simulated and outside the file's group:
16, 16 and 25 ms on 16 servers, and 82, 295 and 192 ms on six.

`bench/uneven_fleet.py --capacity-mib 512 --rate-mb 100`, on tmpfs and four cores of a busy machine, with the [early acknowledgement](early-acknowledgement.md).
The new program was built with `-O1`. Commits still waited for all three replicas.

| Program, `demote_slow_servers` (runs) | Spread of fill, % | Moved or rebuilt, MB | Stripe p50, p99, ms | fsync p99, ms | Worst 10 s | Resyncs |
|---|---|---|---|---|---|---|
| Before, off (3) | 48 to 52 | 699 to 730 | 35 to 41, 206 to 210 | 327 to 352 | 0.97 to 0.98 | 0 |
| After, off (3) | 10 | 28 to 54 | 25 to 30, 126 to 151 | 302 to 336 | 0.96 to 0.98 | 0 |
| Before, on (1) | 72 | 465 | 20, 189 | 327 | 0.99 | 103 |
| After, on (1) | 9 | 36 | 25, 143 | 453 | 0.97 | 105 |

The new program ended with 1.1 to 1.5% free. At this low rate the old one did not collapse, because balancing moved a tenth of the bytes.
