# Small writes: combined at the primary, and converted behind the writers

## The problem

With an fsync for each record, or at 0.8 MB/s for each writer, no batch reaches 128 KiB. On 16 servers such a file stored 4.0 bytes for each byte, and wrote 4.25
to disk. Inline bytes became stripes only when their whole file was idle, one chunk at a time. Records that bypassed a hot group as 1 + 3 fragments (S10) kept that size for good.

## Options

The costs are calculated for one record and 12 + 3 fragments, in copies over the network and to a disk, without its reader. The regular survey has 1.25 of each.

| Option | Network, disk | Requests | Verdict |
|---|---|---|---|
| Replicate, convert later | 5.25, 5.25 | 1 and batches | Kept for light loads. It has the shortest fsync |
| One record as 1 + 3, merged later | 6.25, 5.25 | 5, and about 10 to collect it | Kept only for overloaded groups. The merge passes through the primary too |
| One record as 12 + 3 | 1.25, over 2 with padded frames | 16 | Not built |
| Share replication messages and disk writes | No change | | Existed: both are batched for each event. The bytes are the cost |
| Wait longer in the client | 1.25, 1.25 | 1 | Not built. It cannot help an fsync, and a writer does not know of readers that wait at a primary |
| **The primary codes many sessions' flushes as one stripe** | 2.25, 1.25 | 1, and up to 1.3 puts | Chosen |
| Any target does so, and the client commits | 2.25, 1.25 | 2, and the puts | Not built. It would grow with every server, but clients would refer to stripes that are not their own |

## When to combine

| Signal | Result |
|---|---|
| Nine flushes in progress at the primary | Almost never true. With 100 writers on four shared cores the disks still wrote 3.7 bytes for each byte |
| Three, and a wait of one commit latency | 3.5 with 100 writers, and 3.9 with 250. A log showed why: an fsync took 69 ms, of which the primary saw 3. The queue was in the clients' share of the CPU |
| **13 different sessions within 50 ms,** and a wait as long as they took | 2.4 with 100 writers, including the start of the file, where too few share a group |

The first two were a wrong guess, that load shows as a queue at the primary. Counting sessions also keeps a few fast writers from waiting for a batch that they cannot fill.
The price is the wait: at the threshold, an fsync takes up to 35 ms longer.

That wait would look like a hot group to the clients, so a response now states it. Calling a group hot at three times a small stripe's latency, instead of two, was tried too, and the figures below
have that setting. It was dropped: with a primary's link throttled, the slowest fsync then exceeded 1.5 s in 8 of 9 simulated runs, against 4 of 10.

## Conversion

The old rule committed a chunk only if its version was unchanged, which never holds for long in a chunk that 22 writers share. The new one compares each extent's version, so it converts what has not changed.
A scan cannot follow a survey, and cannot tell a narrow stripe from its references. The primary therefore queues what it commits, and scans only for what an earlier primary left.

## Measurements

**Real processes.** `bench/small_writes.py rate` with 16 servers on tmpfs, 100 writers, 800 MB and `span_mib = 128`, so that columns begin early. Both programs were built with `-O1`
and had four cores of a machine with a load of 150. Three alternating runs, too short to include a conversion:

| | Before | After |
|---|---|---|
| Regular survey, GB/s | 0.19, 0.18, 0.20 | 0.26, 0.22, 0.22 |
| An fsync for each record, GB/s | 0.086, 0.068, 0.078 | 0.092, 0.096, 0.102 |
| Their ratio | 0.46, 0.38, 0.38 | 0.35, 0.45, 0.46 |
| Its bytes written to disk for each byte | 4.2 | 2.3 |
| Its fsync p99, ms | 197, 206, 185 | 128, 122, 115 |
| One writer's fsync p50, ms | 0.84, 0.82, 0.80 | 0.84, 0.75, 1.08 |

The regular survey and a lone writer take no new path, so their differences are noise. **The target of 0.5 is missed.**

Ten writers at 0.8 MB/s, which are too few to be combined, were converted 30 to 35 s behind, and ended with 1.27 bytes for each byte. With 30 such writers and an fsync for
each record, the stored bytes grew by 1.38 for each byte between 60 and 85 s. Two samples gave 1.74 for the ten writers, which a lag of 4 s would explain, so the script now fits a line.

**Simulated,** with links of 250 MB/s, a round trip of 2 ms, no CPU cost and no readers. The rates are in links, for 400 writers, or 100 in the regular survey:

| Servers | Regular | An fsync for each record | Without combining | Without S10 | With 16 groups instead of 8 |
|---|---|---|---|---|---|
| 8 | 4.5 | 2.4 | | | |
| 16 | 12.4 | 3.6 | 2.6 | 3.8 | 4.3 |
| 64 | 43.0 | 4.4 | 4.5 | 4.5 | 5.2 |

Where links are the limit, the primaries' are. The rate then grows with a file's groups, and hardly with the servers. Only combining on any target would change that.

## Details of the design

These describe commit cb35149c.

### Small writes

A primary turns the small writes of any sessions into wide stripes, each within one file and group. It uses a cleaner session.

**Combining** (S12) spares the replicas. It begins when different sessions send 576 KiB inline within 50 ms, which 13 survey writers do, and ends 2 s after they last did.
A flush then waits for a batch of 384 KiB, at most as long as the 576 KiB took. While a stripe is in progress the next batch grows, up to 1,920 KiB.
The batch is written as a client's stripe would be, and each flush is committed with its references. That adds one round trip and the wait.
A smaller batch goes inline, and three in a row end the combining. So does a stripe that fails or takes 500 ms, for 2 s.

**Conversion** follows the writers by 30 s, without leases. Its invariants are in `conversion.h`.

| | |
|---|---|
| Sources | Inline extents, and references to a writer's stripes that take 8% more space than wide ones. Extents that average under 512 bytes stay. |
| Found by | A queue in the primary's memory. A new primary, or one whose queue overflows, scans the group for inline bytes, at 128 chunks a second. |
| One conversion | Up to 1,920 KiB from 64 chunks, as one stripe and one mutation. A target runs four at a time, and none while a set awaits repair. |
| A remainder | Below 40 KiB for each data fragment, it waits for the file's later writes. At the end, 128 KiB of inline bytes suffice. |
