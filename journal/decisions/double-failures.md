# Two members of a group fail together

A group commits on two servers or more. With two members down it waited 60 s for the replacement timeout, which exists to
avoid copies after a reboot.

| Option | Verdict |
|---|---|
| Mark both servers out at once | Not built. It would rebuild all their fragments and groups for the sake of a few groups. |
| Serve from the one survivor during the copy | Not built. The stall would not depend on the group's size, but a saved write would have one complete copy, and the two absent disks would stop being witnesses. |
| Replace one of the two members at once | Chosen. It is a change of the planner alone, and the copy is cancelled if the member returns. |

In the simulator the stall of a small group is now under 3 s. A large group stalls for its copy: with one chunk in each step,
a million inline extents of 128 bytes in 45,000 chunks took 53 s on real processes, on tmpfs and at a load of 100 on 32 cores.
With pages of chunks, 5 million references in 223,000 chunks, which is one group's share of a 2 TB survey, took 22.6 s at a load
of 128, in one run. That misses the target of 10 s. Sender and receiver each used about 11 CPU seconds more than the other servers, so
a larger window cannot reach it: either a reference must cost less, or the group must serve during the copy.

## Halving the cost of a reference

Serving during the copy was considered again. The partial backup would have to keep a durable log, and a recovery would have to merge
that log into a returning member whose tail may have diverged. Without that merge, two crashes and one lost disk, which the fault model
covers, lose saved writes. So the copy was made cheaper instead.

The file of `bench/index_failover.py` has 5.3 million references in one group, here on disk and with a cold index. The machine had a load
of 60 to 230 on 32 cores, so the CPU seconds say more than the stall. They include about 1 s of unrelated work.

| Version | Longest fsync, s | Receiver, CPU s | Sender, CPU s |
|---|---|---|---|
| Before | 16.7, 15.2 | 15.6, 14.1 | 9.3, 9.0 |
| Packed references in place of protobuf extents | 10.6 | 10.4 | 6.2 |
| And rarer compactions and snapshots during the copy | 8.9, 9.7, 10.4 | 6.3, 6.7, 7.5 | 5.2, 5.3, 6.0 |

The last row also has unrelated changes of the store, and its last two runs were at a load above 200. Every checkpoint spans the whole
key space, so each fourth one rewrote RocksDB's first level. About a third of the sender's remaining time is a point lookup of rows that
its listing has just decoded. Caching scanned rows would save that, but would let scrubs evict the rows of running surveys.

The benchmark's first version stored a third of its records inline by mistake, and stalled for 55 to 252 s: each inline chunk was a step of
its own, however small. A step now takes up to 32. Steps of 1 MiB cost a simulated survey 15% of its rate, so they stay at 64 KiB under client
load. That also exposed an older bug. After a handover, a copy counted as urgent, and ran unthrottled, if the primary visited it before
the in-sync backup. Writers then fell to a fifth of their rate for up to 2 s. The stall with inline bytes was not measured again, and
still grows with their size.

## Cold starts

After a power loss of everything, a group that had both of two lost servers has one witness, and still waits for
`seamfs accept-loss`, which loses nothing. [disk-evidence.md](disk-evidence.md#why-one-witness-is-not-enough) has the reason.
