# Demotion once commits wait only for a quorum

This replaces the policy of [harmless-demotion.md](../bugs/servers/harmless-demotion.md).

## Problem

Every demotion moved all replicas of a disk away and later back. On 128 noisy virtual servers that made 27 demotions and 1,211 resyncs in five minutes.
A slow backup of a group of four delays no commit, so those moves buy nothing. A slow primary still delays every commit, and took up to 2.3 s to replace.

## Decision

A demotion only moves the primaries, so it can be early and wrong: it follows a stall of 0.5 s. Probation and idle probes
existed to avoid needless copies, and are deleted. The exceptions for saturation and repair remain, because status must not call a bottleneck faulty.

| Option for a backup that falls far behind | Result in the simulator, eight servers, inline writes at 60% |
|---|---|
| Replace it after 2 s | 13 resyncs, which took 17 to 19 s. fsync's p99 was 138 to 195 ms, against 63 healthy. |
| Leave it in its groups | With a slow inbound link, writes waited for its space credit: 4.5 s, and 0.46 of the rate. |
| Its primaries drop it until its demotion ends. Replace it only if it is still behind after 20 s. | Chosen. No resync for a slow disk, and 3 for the groups that a slow outbound link had led. p99 69 to 222 ms. |

## Each change by itself

| Change | Before | After |
|---|---|---|
| A recovery waits only 250 ms for a demoted member | Three racks, outbound link 100 times too slow: fsync 8.6 s | 1.3 s |
| A target reports at once when it loses its load | Inbound link 100 times too slow: 1.54 s, because the last report still showed the full rate | 0.86 s |
| A link or CPU with twice the median delay and less throughput is demoted | Inbound link 3 times too slow, stripes: p99 77 to 107 ms, above twice the healthy one in 5 of 8 runs | 46 to 84 ms |
| Fragment reads are compared with reads | An outbound link 3 times too slow was named in 0 of 4 runs on five servers | Named |

## Wrong guesses

- Naming every demotion as a problem. One pause of 0.7 s, or the first 0.5 s of any outage, then left the cluster degraded for 20 s. A first stall is now a note.
- That the later p99 under inline writes comes from the slow server. It remains after that server has left all groups: seven primaries lead three or four groups each,
  and their links carry three copies.

Status said Unavailable because the old primary reported after a handover, and the new one before it. The old one now counts the group for 2 s more.

## Details of the design

These describe commit cb35149c.

### Demoted members

`PrimaryState` treats a demoted member as unreachable in these cases, if the group can commit without it.

| Group | Case |
|---|---|
| Four | It lags 1.5 s, a write awaits its space credit for 100 ms, or the tails are full and it is the slowest member. It stays out until its demotion ends. |
| Three | It counts as failed, has a replacement, and a commit has waited 250 ms for it. |
| Any | A new primary has waited 250 ms for it. A group of four only skips it in the recovery. |
