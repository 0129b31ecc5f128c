# A commit waits for three of four members

A group had three members and each commit waited for all of them. That had two costs:

- On uneven machines the slowest of three set every fsync. In the 2 TB survey, commits took 64% of the writers' time.
- Two lost members stalled the group until its index was copied: 7 to 16 s, and more with every stored survey.

## Options

Simulated: 20 servers, 20 groups, 8 writers that each save an inline record every 50 ms, so that only the commit counts. *Rare*: every server
pauses for 50 to 250 ms once in 15 s. *Uneven*: four servers also pause for 20 to 220 ms after every 40 to 100 ms. Demotion was on. Each cell has
the range of three seeds. The commit "Compare groups of three, four and five members" has the experiment, and the five-member variant.

| Members, quorum | 3, 3 | 4, 3 | 5, 3 |
|---|---|---|---|
| Quiet: fsync p90, ms | 10 to 11 | 3 to 4 | 2 to 3 |
| Rare: p99, ms | 20 to 83 | 17 to 18 | 18 to 19 |
| Uneven: p90, ms | 145 to 153 | 17 to 18 | 13 to 14 |
| Uneven: p99, ms | 200 to 223 | 179 to 182 | 166 to 180 |
| Uneven: fsyncs in 60 s | 4,975 to 5,292 | 7,496 to 7,632 | 7,626 to 7,814 |
| Primary and a backup lose power: longest fsync, ms | 977 to 995, plus the copy of the index, which is tiny here | 991 to 992 | 990 to 996 |
| Peer messages for each fsync | 5.4 | 7.8 | 9.8 |
| Copies of inline bytes, and the primary's sends | 3, 2 | 4, 3 | 5, 4 |
| Disks of a commit after two failures | 2, after the copy | 2 | 3 |
| Triples of members whose loss may lose a commit | 1 | 3 of 4 | 6 of 10 |

Four members get nearly all of the gain. What remains of the tail is the primary's own pauses, which no quorum hides: it orders the
mutations and holds the leases. Five keep three copies through two failures, for another quarter of messages and inline bytes at all times.

On real processes, `bench/index_failover.py` kills the primary and a backup of a group with 5.3 million references. The longest fsync took 0.44 s,
against 9.87 s before: one run each, on tmpfs and a busy machine.

**What got worse.** In `SlowResourceTest` with inline bytes at 60% of the disks' rate, four members carry a quarter fewer file bytes. The healthy
p99 falls from 87 to 63 ms, but while a demoted server's replicas move it is 108 to 195 ms, against 74 to 126: the group then commits on three
disks and not on two. The longest fsync falls for a disk that is 100 times too slow (1.8 to 1.2 s), and rises for such a sending link (2.0 to 2.3 s).
Blaming the primary as soon as two backups are late did not change that.

**A temporary member**, which takes new mutations while the old ones are copied, was not built. It hides no slow member, so four members
would be needed anyway, and [it was rejected before](double-failures.md) because a recovery would have to merge its suffix.

**Small clusters keep three.** With four or five servers, two failures leave too few for a stripe, or for the managers to act (L11), and a
group of four would have no spare. The fourth copy would cost them a third more space and disk bandwidth for inline bytes, and buy only
the shorter tail. Four racks with six or more servers get four members, because any two of their hosts may fail.

## The rules

Let a set have n members, of which s may lag. Every commit is on n - s of them, and a serving primary has leases from n - s, itself included.

- **s is in the map**, and is not derived from the set. Labels can change between a commit and its recovery, and stored groups have s = 0.
- **s + 1 running members** intersect every quorum. The newest has every commit, because a commit counts only from its epoch's marker on.
  They also include a grantor of the old primary's lease, so they pass their outstanding leases to the new primary.
- **s + 2 are needed if some have restarted**, because one disk may be undetectably old. Up to s members that are behind a known commit
  count, since lag cannot be told from age, but s + 1 must have every known commit.
- **A change of the set** is joint: commits need a quorum of the old set and of every requested one. A set with a lower s is requested only
  once its members have the earlier commits, and once the old leases have ended. Otherwise its next primary could be a member that lacks a
  commit, or knows of no lease.
- **A tail is trimmed at the slowest member's version**, not at the commit point. Otherwise the survivor of two failures could need a resync,
  which is the stall that this removes.
- **A lagging primary hands over** if it cannot roll forward. The planner would at once elect it again as the preferred one, so the map pins the successor.
- The manager's measurement of file sizes assumed that a running primary is complete. It now waits for the marker.

The price: if the primary and two others are lost for good at the same moment, the fourth may have lagged, and `accept-loss` must record
a loss even if it had not. Failures more than a second apart are not affected, because the set shrinks between them.

## The backlog of a slow member

Removing a member at a limit would turn noise into resyncs, of which the uneven fleet had 15,958. So commits wait for it at the limit instead,
as they always did before. The limit is for the target and not for the group, because a target can lead dozens of groups with one hung member.

## A returning member

The tails also stay for a member that has left the set, up to half of that limit. It then gets only what it missed, and no listing.

The first version sent the whole tail at once. That filled the returning disk's queue, and a server that had paused for 3 s was demoted.
Not waiting for it until it had nearly caught up was not enough, because its other groups share that queue. It now gets 64 KiB at a time, and
counts for commits from the last step on. If it falls behind to the limit, it gets a resync.

Tails are in memory, so a member with a write that no survivor has, or a primary's restart, still needs the resync.

## Details of the design

These describe commit cb35149c.

### Commit

`PrimaryReplica` is the primary's role. Its parts are `CommitTracker` (the commit point, without I/O),
`BackupTable`, `TailRetention`, `GroupRecovery`, `InSyncUpdater` and `DamageHandler`.

The primary gives a mutation the version `(lease_epoch, sequence)`, appends it to its store and
sends it to the backups in parallel. Messages to one peer are batched per event, payloads are not
copied, and a backup acknowledges the newest durable version once per batch of disk completions.
While a group has over eight uncommitted mutations, those without inline bytes wait up to 1 ms for each other.

A mutation is committed when it is durable on the primary and on a quorum of the in-sync set and of every set that the primary has
requested at the current epoch, since any of them may be in the map by now. Each set spans two failure domains (R1). One
that a change of labels has put into a single domain commits nothing until a member in another has joined. A read waits only for
the version of its own chunk and for the group's last truncate.

When one of four members fails, the other three go on without a pause, and then become the set. A second failure leaves two, which
`seamfs status` reports as degraded. The primary requests a set with a lower `max_lagging_count` only once its members have caught up.

Every member keeps in memory the mutations that some member may lack. This **tail** is resent after a broken connection, rolled forward
after a failover, and sent in steps of 64 KiB to a member that returns, so none of these depends on the amount stored.

| Committed mutations in the tails of all groups that a target leads | Effect |
|---|---|
| Over 64 MiB | They are no longer kept for members that have left the in-sync set, which then need a [resync](returning-servers.md#resync). |
| Over 128 MiB | Commits wait for the slowest member. Lag removes only a [demoted](demotion-after-quorums.md#demoted-members) one. |
