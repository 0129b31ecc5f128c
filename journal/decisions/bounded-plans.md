# Bounded plans outside the leader's lock

## Problem

Eight servers that joined 40 servers of 24 disks caused 12 to 29 elections. The leader balanced all replicas in one call under its lock.
Each move sorted all targets and scanned all replicas, the call outlasted the 1.5 s of a term, and the successor began again.

## Decision

| Part | Before | Now |
|---|---|---|
| Elections | With the plan | Still in the update that changes a target. An in-sync change checks one group |
| Plan of `targets` | Under the lock, until balanced | On another thread for at most a quarter of the time, until 256 copies are in progress |
| A stale plan | | Loses the groups whose epoch, targets or pins have changed. Discarding all of it would starve while any disk flaps |
| Pinned groups | Planned, then dropped | Skipped by the planner. A bounded plan could otherwise consist of them forever |
| Clients' updates | One message per commit and client | Merged, within a third of a core |
| Snapshots | All of a batch at once | 64 MiB per commit |

Up to 256 groups the plan stays under the lock. With all plans in the background, a demotion and its moves became two epochs, and the
longest fsync of `SlowResourceTest.SurveyKeepsItsRate/Receive100Inline` was 2,094 ms against a limit of 2,000 (simulated).
Half of the simulator's seeds plan in the background.

## Measurements

`bench/leader_load.py`: 250 mocked servers of 8 disks, 4,000 mocked clients, then 50 more servers. The leader's cores, with the `dev` preset on
four cores of a busy machine, etcd on tmpfs, one run each.

| Change | Clients connect | Steady | Servers join |
|---|---|---|---|
| Background plans, clients' updates within half a core | 1.12 | 0.85 | Deposed once |
| No scan of all groups per group report (37% of the profile), nor of all servers per step (12%) | 0.90 | 0.47 | 0.94 |
| Clients' updates within a third of a core | 0.90 | 0.40 | 0.86 |

The wrong guess was that the planner and the subscribers were all that mattered. The two scans cost more than both.

## Details of the design

These describe commit cb35149c.

### Placement

New groups are assigned round-robin over a ring of the targets, with their backups at most four
positions from the primary, and from 16 targets on also from each other, which gives a target eight peers. Afterwards the planner moves as
little as it can: it replaces targets that are out, draining or so slow that they count as failed, distributes replicas in proportion to
[capacity](../../docs/internals/space.md), and evens out the preferred primaries. It prefers moves that add no new peers. It extends groups of three when the cluster is large enough, also after an upgrade. It does
not balance while a server is down and not yet out.

Elections are part of the map update that changes a target. Above 256 groups, plans of `targets` run on another thread, on a copy of the map. The leader
drops the changes whose group or targets have changed meanwhile, and plans again. A plan replaces at most 1,024 replicas and changes
about 256 preferred primaries. Balancing and the growth of groups keep at most 8 copies per target in progress, and 256 in all.

A group whose other holders are all down cannot commit, so one of them is replaced at once. If it returns
before its replacement is complete, the copy is cancelled. If no other target can take the copy, a draining or slow one does.

Consecutive groups have different preferred primaries. A primary moves to the preferred target only
when all targets are in sync.
