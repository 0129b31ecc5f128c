# A takeover waits for no dead server or etcd member

Losing a primary together with the leading manager stalled its groups for [2.0 to 2.3 s](rack-slots.md#faults-under-a-survey), against a target of 2 s.
The election's timeout of 1.5 s is unchanged, so no false election became likelier. Three waits followed it:

1. The revision check (M3) waited 0.3 s for the dead server. After a warm takeover it now ends once a majority has reported, and every other target is named in a failure report.
2. Servers repeat their failure reports every 0.3 s. They now resend the last ones after their first heartbeat to a new leader.
3. With the real etcd, the new leader compared its first read with the members of the lost hosts, and waited 0.4 to 1.2 s for each. A standby that has seen one head for 0.5 s now probes all members at once.

## In the simulator

`TakeoverTest`: the time of one fsync on six idle servers, over 20 seeds, as median and maximum.

| | Killed | Silent |
|---|---|---|
| Before | 1.77 s, 2.00 s | 1.88 s, 2.09 s |
| With 1 | 1.65 s, 1.95 s | 1.85 s, 1.95 s |
| With 1 and 2 | 1.47 s, 1.71 s | 1.64 s, 1.84 s |
| Also polling the head every 0.1 s instead of 0.2 s | 1.44 s, 1.60 s | 1.63 s, 1.74 s |

The faster poll was not kept. It doubles the standbys' reads, and takes up to 0.1 s from a slow leader. With the stale reads that `FailoverModelTest` injects, one seed also elected nobody in time,
because each stale read restarts the timeout.

Under a survey, with the command of rack-slots.md, `--silent --leader --records-per-second 4000` and one seed. Each cell has the longest fsync and the worst 10 s.

| Servers | Fault | Before | After |
|---|---|---|---|
| 16 | Two of one group | 2.28 s, 0.88 | 2.12 s, 0.89 |
| 24 in 6 racks | A rack | 2.17 s, 0.83 | 1.92 s, 0.85 |
| 24 in 4 racks | A rack | 2.32 s, 0.81 | 2.12 s, 0.83 |

So the targets of 2 s and 0.9 are still missed under load. The timeout and the poll take up to 1.7 s of that. The timeout is also the leader's lease, and must exceed
a commit interval plus one timeout of etcd, so it was not lowered.

## With the real etcd

Five managers on three busy cores. The leading manager and another one were paused with their etcd members, five times for each version.

| | Until a successor serves | Terms needed |
|---|---|---|
| Without 3 | 2.29, 2.62, 3.37, 4.48, 4.65 s | 1, 1, 3, 2, 3 |
| With 3 | 1.43, 1.60, 1.86, 2.53, 2.60 s | 1 each |

Without the probe, a successor could lose its term to the next standby while it waited. Two earlier runs with the probe took 3.2 and 3.3 s. The slow runs probably lost etcd's own leader, which was not recorded.
