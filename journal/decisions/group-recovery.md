# Who changes the in-sync set, and how copies catch up

## The manager does not remove members

The first plan had the planner drop a failed server from the in-sync set in the update that marks it
down. On paper that breaks a cold start with one server missing: in a power loss the manager may
mark one server down before it stops itself, the set shrinks to two, and if one of those two stays
away the group is stuck although two complete copies are running. So only a primary that has reached
the remaining members asks for the change. It costs one more etcd transaction per failover, which
overlaps the wait for the old lease. It also solves a partition between just two servers, for which
the manager never gets two reports.

Each accepted request starts a new epoch, so it is a compare-and-swap. The peer protocol is keyed by
the lease epoch instead, which is why the failure of a backup needs no new seal.

## No pull path

A restarted primary may find that another member is newer. Copying towards the primary would have
been a second resync mechanism. It hands the group over instead, and balancing moves it back later.

## A version is a lower bound

Marking a member "incomplete" during a resync looked natural, but after a cold start the newest
member resyncs both others at once, and the loss of its disk would then leave no complete copy,
although both hold everything that was committed. A resync therefore leaves the version alone and
clears only an "exact" flag. The member still counts with its old version.

## Corrupt chunks

A repair first demanded a replica with the same chunk version. The simulator found 2 seeds in 20,000
in which one rotten extent and a restart stopped a group for good: the chunk also had an uncommitted
write that only the primary held. Now a repair merges the tail, and a restarted primary in that
position leaves the in-sync set.

With an in-sync set of two the case remains. Bit rot in `tests/replication` reached it within the
first 200 seeds in each of six runs. Taking the other member's chunk is right unless its disk is
old, and nothing can prove that it is not, so the group waits for the operator. Matching single
extents by checksum would make the case rarer, but not cover rot in the uncommitted write itself.

## Do the tests see the rules?

With one rule disabled, the first failing seed of `RandomFaultsTest` (before bit rot was added) was 1
for R1, 20 for R2, 211 for R3, 1 for R4 and 7 for R5. With all enabled, 9,000 seeds passed.

## Cold start

A cold start compares chunk versions only in groups whose members stopped at different versions. With
a 2 TB sparse file of 2,002,000 chunks on six servers, and all processes killed in mid-write,
`seamfs local up` served after 5.5 s with 20 resyncs (one run, load average 50). The chunks had one
extent of 64 bytes each and the index was in the page cache, so a real survey will be slower.

## A corrupt chunk on a primary that stayed up

Seed 2001181 was the only failure in the third sweep of 100,000 seeds. The in-sync set was {A, B}. A wrote a
chunk without committing and lost power. B took over with rot in that chunk. B could not copy the chunk to A,
and could not repair it, because A's version was newer. It could not hand over either: A had restarted, and B's
epoch marker made B the newest.

B now accepts A's chunk if its version continues B's recovered log in the same epoch and nothing is committed
in B's lease epoch. That is a roll-forward of one chunk. Handing over to A was rejected: A would hand back.

## Bit rot that looks like a torn write

Replay drops a damaged frame above the last watermark, and all later ones. The server then has a prefix of its
log, which is exactly an old disk. A committed write is on every in-sync member, and recovery takes the newest of
at least two, so the write is lost only if the other member is damaged too.
`BitRotInLastFrameLosesNothingWhicheverTwoServersRestart` cuts the power right after a commit, for each damaged
server, each partner, and both payload and header. It checks that the replica has lost the write and does not
serve alone, and that the pair returns the write. No change was needed.

## A minimum share for resyncs

The window of 8 copies, each followed by a pause, is a fixed number of bytes per round trip, so its share fell
as the clients' queue grew. With 192 MiB of writes in flight in the simulator, 31 copies took 937 writes of
1 MiB (3%). Every 8 MiB of writes now entitle the resync to one step beyond the window, and the same copies take at
most 256 writes. Steps within the window use up the entitlement, so a lightly loaded cluster behaves as before.

## Two restarted members and a corrupt chunk, reconsidered

Still left to the operator. If the rot is in the write that only the newer copy has, two histories leave the same
disks: the write was never committed, or it was and the other disk is old. Rot in that disk's last frame makes it
old too, so taking its chunk could silently drop an acknowledged write. If the rot is in an older extent, a repair by
matching checksums would be sound. It needs the store to list stored checksums, and was not built.

## Details of the design

These describe commit cb35149c.

### A group in the map

| Field | Meaning | Changed by |
|---|---|---|
| `targets` | The targets that should hold the group. The first is the preferred primary. | Planner |
| `primary`, `primary_incarnation` | The target that orders mutations, and its server's process. | Planner, or a handover by the primary |
| `lease_epoch` | The revision at which that process took over; 0 without a primary. Clients report their leases again only when it changes. | With the primary |
| `in_sync` | At least two processes and their disks. One after `accept-loss`, until a second copy exists. | The primary's `InSyncRequest` |
| `max_lagging_count` | How many of them may lack any one commit: 1 if a group of four is in sync in four domains, and otherwise 0. The rest are a **quorum**. | The same |
| `is_primary_pinned` | A recovery has chosen the primary for its copy, so the planner does not move it yet. | A handover, and the next request |
| `committed_version` | A version that is known to be committed. | The primary's requests and reports |
| `gaps`, `has_conflict`, `loss` | See [Missing and old disks](disk-evidence.md#missing-and-old-disks). | Recovery, the manager, `accept-loss` |
| `epoch` | The revision of the last change. An `InSyncRequest` names it, and is ignored if it has changed. | Every change |

The manager never removes a failed member itself. After a power loss of the whole cluster the set
therefore still names all its servers, and all but one of them can recover the group.

### Recovery

The planner elects an in-sync process that is still running. If all have restarted, it elects one
once a witness quorum is up with the disks that the set names. The new primary then:

1. Attaches every reachable holder. That seals it against older primaries, and returns its version,
   the part of its tail that the primary lacks, and the leases that it has granted.
2. Checks its authority (R4). It needs `max_lagging_count` + 1 members that kept running, itself included, or else enough
   [witnesses](disk-evidence.md#missing-and-old-disks). It hands the group over if one of them still has a newer version.
3. Appends a marker with sequence 0. Each holder gets the tail, or a resync if the tail does not
   reach back to its version.
4. Asks to remove the members that it cannot reach, and to add those that have caught up.
5. Serves once the marker is committed and the leases of earlier primaries have ended.
   An old primary that is alive gives the lease up in its next heartbeat.

The marker makes every mutation that survived recovery durable on a quorum before a
client can see it.

### Disk faults

| Fault | Reaction |
|---|---|
| Corrupt chunk, on a primary or a backup | It is fetched from another holder, merged with the uncommitted and later writes, and replaced atomically. If every copy is corrupt, their intact extents are combined. Another version of the chunk supplies the extents that the same mutation stored, or that neither copy has changed since a commit that both know. A read waits for that, and fails with `EIO` if no holder has some of the bytes. `seamfs status` then names the file. |
| Corrupt write that only a restarted primary has | The primary leaves the in-sync set, and the others recover the group. |
| Corrupt chunk on a new primary that another holder has only with an uncommitted write | If no backup has got the marker yet, the primary adopts that version, and every backup gets a resync. |
| Corrupt chunk on the primary that an in-sync member has only with an uncommitted write | That member becomes the primary and overwrites the chunk in a resync. |
| Full member | Inline writes fail with `ENOSPC`. References, reads, truncates and deletions continue. A resync pauses [earlier](../../docs/internals/space.md), unless the group cannot serve without it. |
| Slow disk, link or CPU | The target is demoted. |
| Hung disk | The target reports itself and is treated as failed until the operation completes. |

### Limits

- A killed primary's groups stall for the rest of its lease, and a paused one's for the silence timeout. On a
  saturated cluster the backlog adds to the stall. `bench/failover.py` measures both on a local cluster.
- A group recovers by itself from one old or empty disk at a time, and a group of four from two while its other members run. If its in-sync set has shrunk to
  two and both restart, it needs both disks or `seamfs accept-loss`. The same holds if the newer of
  those copies has a corrupt write that the other lacks.
- If all disks that hold a write are replaced by older copies before the manager has recorded it,
  no node can tell. A member that lags does not hold it.
- `accept-loss` keeps one copy of a group and merges nothing. After a conflict in which both
  histories have new writes, it keeps the later one.
- Inline writes wait for a lagging member once they have used up its [credit](../../docs/internals/space.md).
- A primary that is killed with a write that no backup has received needs a resync, however short its absence.
- A group with one running in-sync member serves neither reads nor writes until a second copy is
  complete. That takes about 1.2 s of CPU time on each side for a million references, plus the time to copy the group's inline bytes.
- Repair replaces whole chunks. An extent that is corrupt on all replicas that provably have it stays unreadable until it
  is overwritten, and until then keeps a resync of its group from finishing.
