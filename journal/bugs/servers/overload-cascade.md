# Overload must not look like failure

## Problem

On an overloaded machine the fault campaign did not become healthy, and status offered `accept-loss` for running disks. One core did not
reproduce that, even with seven busy loops beside the cluster. `test_tiny_thresholds.py` on two cores did: in three minutes, five servers
suspected each other 91 times and started 1,419 resyncs. Each suspicion removed a member from its groups, and its resync prolonged the overload.

## Decisions

| Option | Verdict |
|---|---|
| A longer fixed peer timeout | Not built. It would delay every failover after a power loss. |
| A timeout that grows with one peer's own history | Not built. One server that pauses often would stall its groups for longer each time. |
| A timeout that grows with the median delay of the other peers | Chosen. One faulty server leaves it at 0.9 s. |
| Never replace a server that flaps | Not built. A single bad link would degrade its groups for good. |
| Replace it only if few hosts flap | Chosen. |

A scripted scenario fails without each of the two chosen rules. With both, the test passed on two cores, and so did the campaign on one
core beside five busy loops. The delay must include the observer's own pauses: without them the timeout stayed near 1 s.

The false offer had two causes. A member that was out but up counted as missing. And a member that was down only on its peers' reports counted
like a dead one, also in a repair's report for some seconds after its return.

With an eighth of a core, etcd members took 3 to 7 s to start, and twice stopped for lack of a quorum just before their partner was up. A repeated
start now waits 4 s longer. That change was not measured.

## Ten times the load, and slowdowns

Eight servers with `memory_mib = 256` on one busy machine, with throttled disks and 4 + 3 stripes. One run each, at 5 MB/s per disk.

| Writers | Saved MB/s, whole run | Without the first 5 s and the drain | Largest server, MiB | Client heap, MiB |
|---|---|---|---|---|
| 16 | 21.7 | 22.0 | 82 | 8 |
| 32 | 22.0 | 22.0 | 87 | 8 |
| 160 | 22.2 | 20.7 | 129 | 8 |
| 160 without fsync, caches of 8 MiB | 20.7 | | 152 | 19 |
| 8 without fsync, caches of 64 MiB | 20.8 | | 163 | 78 |

Then all disks fell from 20 to 1.2 MB/s for 15 s.

| Writers | First second at the former rate, after the slowdown | Demotions, disks marked down |
|---|---|---|
| 16, paced at 54 MB/s; two runs | 1, 1 | 1, 0 |
| 40, unpaced; two runs | 2, 2 | 1, 0 |
| 40, paced at 45 MB/s; three runs | 7, 3, 2 | 3, 4 |

The last row misses the target of 5 s once. Its writers are so slow that many batches are inline. Those have no window, queue on the three
disks of one group, and get members demoted or marked down, whose copies then compete with the backlog. An exception for clusters in which
most disks are backed up made no clear difference, and was removed (commit 7f9da01 has it).

A first throttle fixed each operation's duration at its start. Queued writes then stayed slow for up to 14 s after the slowdown, which looked
like a collapse of the product.
