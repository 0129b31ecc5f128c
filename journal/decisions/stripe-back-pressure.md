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
