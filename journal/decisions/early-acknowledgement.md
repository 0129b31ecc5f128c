# Acknowledging a stripe without its slowest fragment

## Problem

Every fsync waited for all 15 fragments, so writers had to avoid each slow server, which filled the others
([the fleet run](../measurements/fleet-2tb-stripes.md)). The fault model needs only k + 2 fragments. The difficulty is the last one:
nothing completed it within an epoch, and a pass of repair reads the whole index.

## Who finds an incomplete stripe

| Option | Result |
|---|---|
| The reference carries a flag, and the primary reports it | Not built. The flag must be replicated and later cleared, which is a second commit. |
| The writer confirms each stripe to its holders | Not built. A writer meets one of 140 targets about once a second, so most confirmations would be messages of their own. |
| The writer confirms a watermark to the coordinator | Not built. The members must still report each writer's range, and with 1,000 writers that is as long as the list of fragments. |
| Members report their new fragments, and the coordinator matches them | Chosen. Two messages a second for each busy member, one hash lookup for each fragment, and no trust in the writer. |

A member keeps its reports until the coordinator has settled their stripes, so a new coordinator gets them again. If it cannot keep more,
its fragments no longer count, and writers wait for all. The same flag excludes servers in maintenance and the cleaner's stripes.
A report only selects a stripe. The task lists it before it acts, so the rules of repair are unchanged.

A completion does not wait for a member that is down, because that member may never have had the fragment. A crash therefore rebuilds the
fragments that it had not reported yet, those of at most 0.5 s.

## Stripes of one data fragment

1 + 3 fragments would survive two losses at three durable ones. But three losses could then leave no fragment to list, and every triple failure
would have to be reported as a possible loss and accepted by an operator. Such stripes wait for m + 1, so repair still finds each lost stripe.

## What each change gains

Simulated: 20 servers, of which four are stopped for 20 to 220 ms and run for 40 to 100 ms in turn, outside the file's group, without demotion.
1,500 fsyncs, one run each (`UnevenFleetTest`, and the rules `S2.early` and `S7.fill`).

| Variant | fsync p50, ms | p99, ms | Emptiest disk below the fullest |
|---|---|---|---|
| [Even fill](even-fill.md), waiting for all fragments, hedges within the budget | 75 | 201 | 6% |
| With the early acknowledgement | 19 | 143 | 5% |
| With hedges that may overdraw the budget, instead | 71 | 159 | 5% |
| With both | 18 | 94 | 5% |

Late fragments had overdrawn the retry budget for good, so no hedge ran. A hedge may now overdraw it too, and waits the longer the less is left.

## What failed

- With two parity fragments those hedges concealed a disk that was 10 times too slow. It was never excluded, and the median fsync rose from 13 to 22 ms.
  They are limited to sets with three or more.
- A set without a spare domain cannot complete a stripe while a member is down. It keeps k + 2 fragments, and status counts it.
