# Stripe sets overlap

The sets partitioned the targets, so the 19 other members of a lost server's set rebuilt it, however large the cluster was.

## Options

| Option | Rebuild | Cost | |
|---|---|---|---|
| One set of all targets | Even over all servers | A degraded read and each task ask every member, and one coordinator handles every stripe | Not built |
| New, reshuffled sets as data accumulates | Spreads over time | The map grows with the data | Not built |
| Each target in up to 16 sets of 20 | Below | 16 times the memberships, reports and coordinators | Built |

Sets keep their size, so a read, a task and a listing cost what they did. A writer weighs four random sets instead of all members of all.
At 250 servers of 8 disks, each disk is in 4 of 400 sets. Without groups, that map is under 400 KiB. One lost disk there has about 76 sources, and a server nearly all others.

## How evenly

A rebuild ends with its busiest source: the server with the most sets in common with the lost one. The planner therefore adds each target greedily to
the sets whose members it has met least, at a cost that quadruples with each common set. `RebuildOfAServerIsSpreadOverTheCluster` prints the
speedup over one set that this bound allows, as the mean over the servers.

| Servers of one disk | 20 | 40 | 80 | 120 | 250 |
|---|---|---|---|---|---|
| In proportion to the cluster | 1 | 2.1 | 4.2 | 6.3 | 13 |
| Bound of the planned sets | 1 | 2.0 | 3.0 | 4.0 | 5.4 |
| Simulated MB/s | 0.62; 0.52 | 0.65; 0.92 | 1.57 | 2.22 | |
| The same with `--max-overlap 1` | | | | 0.53 | |

So 120 servers rebuild 4.2 times as fast as before, which is 0.6 of proportion. The runs used `seamfs_scale_simulator --fault host --idle --link-rate 300000
--record-bytes 2048 --groups 24 --writers 24`, with 200 records a second for each server over 5 s, one seed each. The second figures had 15 s of records. The
first one of 40 servers is a rebuild of 2 s, which the statistics resolve poorly.

Six racks lower the bound of 120 servers to 3.5, because each set must take evenly from them. Balancing the racks exactly, instead of in pairs, gave 3.2.

## The risk of loss

Any m + 1 members of a set are fatal. Overlap multiplies such combinations by up to 16, and the time in which three more must fail enters with its cube.
`OverlapShortensRebuildsByMoreThanItAddsFatalCombinations` uses the model of [the parity count](parity-count.md), at 70 MB/s for the busiest server.
It counts the sets as independent samples of the quadruples.

| Servers | Fatal quadruples | Their share of all | Rebuild, min | Losses of stripes per year |
|---|---|---|---|---|
| 40 | 9,400 → 75,000 | 10% → 83% | 377 → 189 | 3.6e-11 → 3.6e-11 |
| 80 | 19,000 → 284,000 | 1.2% → 18% | 377 → 128 | 7.3e-11 → 4.2e-11 |
| 120 | 29,000 → 457,000 | 0.35% → 5.6% | 377 → 95 | 1.1e-10 → 2.8e-11 |
| 250 | 70,000 → 974,000 | 0.04% → 0.6% | 361 → 71 | 2.3e-10 → 2.5e-11 |

Independent failures thus lose data as often or less. Four simultaneous ones hit some stripe up to 16 times as often, and then lose that much less.
Labelled racks are the defence against those.

## What had to follow

- A limit for each set would have loaded a disk 16 times over. Sets divide the task limits and the sweep's rate by their overlap.
- Each put searched all members of all sets to tell a cleaner from a client. It now looks up the session first.
- A recovery skipped 256 set IDs, which is less than one generation of sets. It now skips 4,096.

## Details of the design

These describe commit cb35149c.

### Sets

Fewer than 40 targets are one set. More form **overlapping** sets of about 20, so that up to 300 others rebuild a server: each target is in 16 sets, or in
as few as 2 if a server would have over 32 memberships or the map over 8,192. A target joins the sets that lack its rack and host, and of these
the ones whose members it shares the fewest sets with. Sets that overlap divide their members' limits on maintenance.

When the mean size leaves 14 to 39, or racks change the [width](rack-slots.md#width), the manager **retires** the sets and creates new ones. A
retired set keeps its stripes, so no byte moves. The map has each member's size, free space and **fill deficit**: how much emptier it is than the median disk.
