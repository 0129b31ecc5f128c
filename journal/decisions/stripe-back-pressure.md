# Queues, retries and batches on the stripe path

**Problem.** On slow disks, 160 writers saved a sixth of what 16 did, with 9.8 disk bytes per byte. Healthy clusters stored
1.53 bytes per byte at saturation where 1.28 suffice, and paced writers two stripes for each fsync. Commits queued behind fragments.

Real processes below ran on tmpfs, on a machine with a load average of 70 to 135, once each. Only counts, and rates under a
disk throttle, mean anything there.

## What made overload collapse

In the simulator, 64 writers save one 3 + 2 stripe each to six disks of 2 MB/s. The time is relative to the disks' minimum.

| Version | Time |
|---|---|
| All changes | 1.11 |
| Without keepalives: 4 s without a response closes the connection | 1.95 |
| Without pausing the collector | 1.78 |

The collector was not a suspect. With keepalives and a tighter retry budget the time stayed at 1.85 to 1.94, and a trace showed that
writers began their second stripe just as the first was complete. The collector had closed the first as garbage, 3 s after it
listed one fragment. It now pauses while its own target's puts wait for over 0.5 s. Sustained overload therefore delays collection.

Limiting a target's pending bytes by `memory_mib` deadlocked repair in the simulator, whose limits are tiny: maintenance requests
filled the limit and waited for gets on paused connections. Only puts and gets count now. The limit is not exact, since a
connection is paused only after a frame has arrived. Credits would fix that and cost a round trip.

## Real processes

These runs precede hedging and the collector's pause. The saturated case on 16 servers was not measured again.

| Workload | Result |
|---|---|
| 8 servers at 5 MB/s, 4 + 3 stripes, 16 writers | 19.7 MB/s, 1.76 disk bytes per byte |
| The same, 160 writers | 17.8 MB/s, 1.82 |
| 8 servers at 20 MB/s, 32 writers without fsync | 1.80 stored bytes per byte |
| 12 servers, 2 writers at 4 MB/s each and a following reader, on mounts | 1.49 stored bytes per byte |

## Each change by itself

| Change | Test | With | Without |
|---|---|---|---|
| Hedging the last two fragments | Simulator: slowest save after one of 20 disks becomes 40 times slower | 80 ms | 136 ms |
| | Simulator: mean save on disks with random pauses, two builds | 50, 53 ms | 59, 57 ms |
| Cancelling puts that a spare has stored | Simulator: bytes that the slow disk writes | 1.7 MB | 3.4 MB |
| Stripes of one data fragment for a hot group | Simulator: 24 writers save single records in lockstep | 1.35 s | 1.83 s |
| Commits overtake queued fragments | Simulator: a small save beside 16 bulk writers | Under half the time | |

**Hot groups.** Choosing the path with the lower latency cannot work: a stripe's reference waits behind the other writers'
inline bytes, so inline always looks better to each writer. The client compares its inline flushes with the fragment
phase alone. The gain is far below the
ratio of the disks, because writers at the front of the queue see no delay and stay inline.

**Index members.** Avoiding some of them gains nothing, because an fsync waits for its slowest group, and avoiding many
idles their disks. So it is all or none, up to a third of the targets. Sets of 20 would then often lack 15 others, so k may fall
from 12 to 10. A stripe of 32 records has the same parity at k = 11 as at 12.

**Readers wait for the batch.** That would throttle a writer that waits for its reader to one record for each timer period.
A pause during such a wait therefore disables it for a growing time. That pattern now takes less than 10% longer than without waiting.

## Not done

The number of network threads, heartbeats, io_uring, the idle fsync and the scaling of one process with eight disks were
neither changed nor measured.

## Details of the design

These describe commit cb35149c.

### Writing

A batch is the dirty chunks of one file that are flushed together. It goes inline if it is smaller than
128 KiB, if its extents average less than 512 bytes, or if no set has m + 2 usable slots.
In columns, or a span of several chunks, a batch of 16 KiB or more is a stripe too while the client's groups are **hot** (S10). They become hot
when commits take 8 ms more than twice as long as such stripes, and stay so while commits take twice as long. A single record is then stored as 1 + m fragments, until it is [merged](small-writes.md#small-writes).

1. The writer draws one of four random sets and orders its members, one for each slot, in proportion to their
   sizes divided by the square of their **lateness**. That is a moving average of a member's latency
   over its stripes' median, which decays to 1 in 2 to 10 s. Late members get the parity.
   Every 4% of fill deficit multiply a weight by 16, up to twice the size, and a surplus divides it. So disks stay within about 8% of the median, and a new one is not overloaded.
   If the others suffice, a member is left out while it has a late fragment, for some seconds after a failed or stalled one, and at a lateness of 4.
   So is one that the map shows as slow, if three other failure domains have enough space, even if the batch then goes inline.
   With three or more parity fragments, a deficit of 4% overrides lateness and a demotion, unless the disk counts as failed.
   In spans, the members of the groups around the batch count with 0.03 of their weight, unless their failure domains have over 40% of the
   targets. Those of the file's other groups count with 0.09 on 80 servers, 0.36 on 40, and in full on up to 24. In columns all groups count as other groups,
   but their primaries count with 0.03 if they have at most 25% of the targets. A deficit of 5% outweighs that. These factors end while stripes take over 150 ms (S8).
2. k is the smallest of the set's limit, the usable slots minus m, and the batch size over 40 KiB.
3. A fragment that fails is sent to a spare. So is one that is outstanding for 15 ms, for four times its stripe's median,
   and for four times the writer's mean stripe latency or 0.5 s. Without a spare the writer starts a narrower stripe.
   The last two fragments that the acknowledgement needs are **hedged**, that is, resent already after 15 ms, twice the median and the mean stripe latency.
   All retries share a budget of 1/32 of the writer's bytes. Late fragments may overdraw it by 1 MiB. With three or more parity fragments so may hedges, which then wait the longer the less is left.
   Failed ones ignore it, as do those that take 0.75 s and 16 times the median.
4. When enough fragments are durable (S2) it flushes the references. Only their acknowledgement cleans the cache.

After five failed stripes and a second without a successful one, the batch goes inline, and so do all batches of the next second. If a
member without a spare is up but silent toward this writer for 4 s, all batches of the next 10 s go inline. A primary
refuses references to a closed stripe (S5) with `ETIME`. The client still has the bytes and writes them
again, which happens to the batches in flight at a failover. After the third refusal they go inline.

#### Early acknowledgement

A stripe is acknowledged with k + 2 durable fragments, which outlast two hosts or a rack, and at least m + 1, so that a listing still shows it after m losses. Fragments on a server in
maintenance do not count. Rewrites, and stripes on nearly full disks, wait for all fragments.

| Who completes the stripe (S11) | When |
|---|---|
| The writer | It keeps the last fragment, also after a close, and resends it if it fails or takes 0.75 s and 16 times the median. A disconnect waits 2 s for that. While it keeps 16 MiB or 128 stripes, further stripes wait for all fragments. |
| The coordinator | Members report their new fragments every 0.2 s, and keep them for a new coordinator until their stripes are settled. A stripe whose indexes are not all reported exactly once after 2 s, or 10 s under overload, is listed and repaired, even while a member is down. A duplicate makes room for that if k + 2 other fragments remain. After 2 s more, `seamfs status` counts it as incomplete. |
| [Repair](stripe-maintainer.md#repair) | At the next epoch, which any restart of a member causes |

A member that keeps 262,144 reported fragments tells writers to wait for all fragments. `seamfs maintenance` waits until the stripes that counted
on the server are complete. A reader decodes a data fragment that has not arrived, which a silent member of the set delays by 50 ms. A fragment that arrives after its stripe's collection is reported, and collected too.

#### Overload

A writer has 1 to 32 stripes in flight: more while they take under 250 ms, and fewer otherwise. The rest waits in its cache (S9).
A target gives its log 0.5 to 16 MiB of fragments at a time, as many as it writes in 10 ms or four times its idle latency.
Above 100 MB/s that time is 40 ms, which keeps several writes in progress.
Further ones wait in a queue, which commits bypass, and are dropped if their writer cancels them or disconnects. While
the queue advances, each waiting connection gets a keepalive every second. So does one on which parts of a frame are arriving.
