# Stripes on 6 to 160 machines

The current figures are in `docs/scaling.md`. None is from the last commit: the series ran while repair and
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
