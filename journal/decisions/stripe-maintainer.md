# One stripe maintainer

The repairer, the collector and the cleaner each listed, rewrote and deleted, with different checks. Only the cleaner
looked for absent disks, and nothing read a kept copy before it deleted the other. Now one pure function decides, and
a test runs it to completion on all 59,049 placements of a 2 + 2 stripe on five members.

Local figures are single runs on tmpfs, on an overloaded machine.

## Deleting a duplicate

A coordinator that verifies one copy and then deletes the other is not enough once members run the tasks: a task that timed
out still runs, and two can each delete the copy that the other keeps. The holder therefore asks for the verification itself,
and refuses to be verified meanwhile. Each deletion then relies on a copy whose own deletion begins later, so there is no cycle.

## Absent disks

Moving the cleaner's check into the shared function did not make the scripted test pass. The check itself was wrong: when a
member joins, the commit point becomes (lease epoch, 0), which it took for a write. The price of waiting is that stripes
without a spare stay degraded after a power loss and a dead server, until a write, another server or `accept-loss`.
Ranking histories by clients' writes alone would avoid that, and is not built.

## Restarts

| Option | Result |
|---|---|
| List every member | 25 to 60 s for each stored survey, extrapolated |
| Check only recent stripes | Not built. It trusts the disk, and an old copy of it has the same identity. |
| Digests | Chosen. Fragment i adds h(i) − h(i + 1 mod width), so a complete stripe sums to zero over the members. |

After a restart of 1 s, the coordinator received 43 KB with 1,500 stripes and 51 KB with 15,000, and the cluster was healthy
in 1.4 and 1.0 s. Each member still reads its index rows twice.

Digests do not show two fragments in one failure domain, which a seed sweep found: a disk returned after an unfinished
repair had used another disk of its server. Where members share a domain, a new coordinator and one with an unfinished repair
therefore list everything.

Nor can they show a stripe without any fragment. [Watermarks](../bugs/stripes/old-fragment-disks.md) tell when there may be one.

## Losing one server

Rebuilding into a used failure domain adds no tolerance, and leaving stripes degraded is not healthy. With a spare, one of 12
servers with 60.5 MB was rebuilt by writing 52 MB more than the running survey's allowance, instead of 417 MB. It costs 3% more
bytes on 12 servers, 11% on six and 20% on five.

## Pacing

[repair-rate.md](../measurements/repair-rate.md) has the present rules.

Any write used to limit a set to two repairs. The count now follows the primaries' flush latency, which includes the links
and the backups' disks. The latency of fragment writes alone would miss a saturated link.

| | Idle | With writers |
|---|---|---|
| One of 12 throttled local disks, a light writer | 1.6 s | 2.5 s; replicas 1.7 s |
| Simulated, saturating survey, 1.5 to 6 tasks for each member | 2.8 s | 3.3 s, at 177 of about 205 batches a second |
| The same, 2 to 20 tasks | 2.7 s | 2.6 s, at 188 |
| Two of 24 machines, up to 6 tasks | | 70 to 100 MB/s, with an unchanged fsync p99 |

## Balancing

The first threshold was 6% of the utilization. Writers avoid a file's index members on purpose, so on 24 machines that were 27%
full each survey caused moves: 8.9 GB, and 46 GB of compaction. Disks now give up fragments only above half full. With the first
threshold, eight full servers and a new one were within 6% of each other after 60 s.

## Full disks

Reserved space for the cleaner was not enough. Writers whose stripes were refused replicated their batches, at three times
the size, down to the last byte. Five changes were needed, whose separate gains were not measured:

1. Primaries that are low on space refuse large inline flushes while a set reclaims.
2. Small remainders may use the store's own reserve.
3. A failed stripe no longer disables stripes for a second while a set reclaims. In that second, just after the space had
   returned, one writer replicated 280 MB of a 1 GB file.
4. A client's 2 s until `ENOSPC` count from the end of the reclamation. Otherwise they had expired when the space returned.
5. A weight of 0 returns without hysteresis, and balancing pauses. A file that takes 90% of the free space was then
   overwritten in place at 20 MB/s, because each tenth waits for the 3 s before a check.

## A million stripes

`bench/large_set.py` writes two surveys of 500,000 stripes of 1.5 KB to six servers on tmpfs. The load average was 100 to 200 on 32 cores.

| | First complete fill | After changes 3 and 4 |
|---|---|---|
| Healthy after a restart of 1 s, just after writing | 35.1 s | 13.8 s |
| Two further restarts | 8.2 and 8.2 s | 8.3 and 8.4 s |
| An overwritten survey's space has returned | 23 s after the last write | 8 s |
| The same, while a server restarts every 4 s or so | About 13 minutes | 64% by the last write, and 96% at the next sample, 5.5 minutes later |
| Fragments rebuilt in 30 s, with and without those restarts | | 60,000 and 74,000 |

1. The inline converter examined 64 chunks in one step, here 131,072 extents. Servers were reported down for 3 to 11 s, again and again.
   A step now ends after 2,048 extents, and that stopped.
2. A member that went down made every stripe of the current epoch look unfinished, so that 350,000 were checked for references.
3. Resends had left up to 80,000 duplicates, so no digest matched, and each page of 1,024 entries cost two digests of 8,192 rows.
   The scan now omits digests while pages are that irregular.
4. Beside a repair, collection had a quarter of the paced tasks: two in all. It now has 8 for each member unless it rewrites.

Pages are still listed one after another, and each member reads its rows twice. The last two rows are from samples of `seamfs status`, because
the script then ignored that the flapping server gets fewer fragments. It has not run to its end since that was corrected.

## The season

`bench/season.py` needs disks of over a gigabyte. On 512 MiB, 70% counts as nearly full.

With 1,600 MiB on tmpfs, 69% full, it passed in one run of 7 minutes, while 48 surveys were written and verified. The cluster
was healthy 2 to 4 s after each server's return, and 9 s after a disk's replacement. At the end the fullest disk had 1.065
times the bytes of the emptiest, and all stored 1.040 times as much as new surveys.

## Details of the design

These describe commit cb35149c.

### Repair

Each set's **coordinator**, one of its members, runs a **maintainer**. It lists the members, selects stripes, and hands each to
a member as a task. One pure function, `plan_stripe_action()`, decides every step of repair, collection, scrub and balancing.

A set gets a new epoch when a member joins, restarts, is drained or becomes out. A member answers listings only at that epoch,
and from then on refuses fragments of earlier ones. The maintainer then makes one pass, from wherever its cursor is. The members' digests sum
to zero where all stripes are complete. Each store maintains one for every file, so a complete file costs one index row. In other files, the members
compute 64 digests for each 8,192 fragments, and list only the buckets that differ. Stripes that lack several fragments are repaired first.
At least once an hour, a pass reads the rows of all fragments.

| The maintainer finds | It has the members |
|---|---|
| A missing fragment | Decode it on a member in an unused slot, which verifies it against the manifest. A member that is down is waited for until it is out. |
| A corrupt fragment, which its holder reports and remembers across restarts | Decode it on its holder, if necessary extent by extent from other corrupt fragments |
| A fragment on a draining member | Copy it, which makes it a duplicate |
| A duplicate, from a resend or on a returned disk | Delete the copy on the fuller disk, once the stripe is complete and the other copy has been read from its disk |
| Fewer slots than the stripe has fragments. Full disks do not count while all its holders have space. | Delete the stripe, after they have rewritten the live bytes as a narrower one, or inline |
| Fewer than k fragments | Delete them if no file refers to the stripe. Otherwise the stripe is lost, and they stay. Without an intact manifest, they search all chunks of the file for references. |

No stripe is rewritten while its group has recovered without one of its disks and has had no write since. If repair waits
for that, `seamfs status` asks for the disk, another server or `seamfs accept-loss`.

A fragment is decoded in **partial sums**: k holders form a chain, and each adds a multiple of its fragment to the sum that it passes on.
No link carries more than one fragment of it. If the chain fails or its result is wrong, the destination reads the fragments itself.
Each holder first verifies its fragment against the manifest, also for a scrub. Parity waits for the repair of data that fails this check.
The destination is the least busy of several draws, so a replaced disk gets only its share, and balancing fills it later.

A set runs 1 to 32 tasks for each member. The count falls to 4 while a transfer takes over 20 ms, or to 1.5 at 12 ms if clients write. It falls
further while their puts or flushes take over 1.6 times as long as usual. Collection runs at least 8 while it rewrites nothing.
Regardless of these delays, the count rises until repair has this share:

| Missing fragments | Bytes that repair transfers for each byte that writers store |
|---|---|
| One | 1/8 |
| Two or more, but fewer than m | 1/2 |
| Two or more, and no parity is left | 2 |

`seamfs status` shows the bytes, the rate and the remaining time of a repair. When every stripe is complete, the manager
removes the draining and out members from the set. One that returns with fragments joins it again.

`seamfs scrub` also checks all parity. Each holder reads its fragment from the disk and returns a linear **signature** of 1 KiB.
Parity is computed again only if its signatures are not the parity of the data's. The coordinator
reports its position to the manager, so the next one continues there. The pass waits while a member is down or the set is under repair.

### Balancing and widening

| In the background | While |
|---|---|
| Fragments move to emptier members of their set. Reading a moved fragment takes two more round trips. | A disk's fill exceeds another's by 10% of its size, or it is over half full and has 8% more. Also beside a repair. |
| A narrow stripe is rewritten | It takes 8% more space than a new one would |
