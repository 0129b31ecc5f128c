# Learning write patterns

## Problem

The client looked for three equally spaced runs among its last 12. Five channels on a node cost 15
lease round trips in all, and six cost one per write. So did headers patched in a second pass.

## Decision

The lease protocol is unchanged: a periodic set is one strided lease per contiguous range, and the
server indexes those by phase. A lease with a list of slots would save table entries, but needs a new
intersection algorithm on both sides. It was not built.

- `WriteHistory` keeps 1,024 writes and is searched only by a write that has to wait anyway. One
  search finds a repeating sequence. The other finds one slot among unordered writes, for independent
  programs, and compares the evidence with a random writer of the same density.
- Guesses from three records have their own backoff, so that they do not delay the real pattern.
- The next file starts with the patterns of the last. Using them consumes them.
- The first write of a record without a pattern asks for the extent of earlier records.
- A batch is ordinary writes that start in one turn of the runtime, so their requests share a message.

## What failed

Figures are for 16 writers at a 2.4 ms round trip.

| First attempt | Result | Change, and its result |
|---|---|---|
| A repeating sequential write counted as confirmed | A neighbour's revoke delayed 64 adjacent channels until row 10 | Sequential patterns are always guesses |
| The next file's slots began at its first write | 31 round trips for 64 unsorted channels | They begin one stride earlier: 1 |
| Two full periods as evidence | 183 round trips for 64 channels | 16 irregular repeated writes suffice: 135, together with the next line |
| Only a revoke of a future slot ended a guess | 0.135 revokes per batched random record | A skipped slot does too, and chance is limited to 0.0002 instead of 0.002: 0.054 |
| Each cropped lease was repaired at its own miss | 135 round trips for 64 channels | One round trip repairs the period: 84 |
| Three-record guesses at any time | 0.041 round trips and 0.05 to 0.14 revokes per batched random record; 0.45 to 0.49 of the survey's rate | Only among the first 12 unleased writes: 0.032, 0.0007, and 0.65 to 0.89 |

## Results

`seamfs bench survey`, 16 writers, 2 readers, 6 servers, three replicas on tmpfs, an -O1 build, on a
heavily loaded machine. Each ratio is to the plain survey of the same round, which itself varied from
0.32 to 0.58 GB/s on loopback. Round trips include the learning.

| Workload | Lease round trips per record | Loopback, 47,008-byte records | 2.5 ms, 1,000-byte records |
|---|---|---|---|
| `--channels 6` | 0.005 | 1.33, 0.96, 1.01 | 1.14, 1.01, 0.81 |
| `--channels 64` | 0.026 | 1.70, 0.75, 1.11 | 1.11, 1.02, 0.72 |
| `--shots`, 32 records per writer | 0.035 | 0.92, 0.52, 0.70 | 0.53, 0.54, 0.42 |
| `--random-slots --batch-writes` | 0.031 | 1.36, 0.70, 0.91 | 0.76, 0.89, 0.65 |
| `--random-slots --split-writes` | 1.001 | 0.73, 0.34, 0.36 | 0.16, 0.17 before the last change |

The delay came from `wirefilter`, which carried about 20 MB/s. With 47,008-byte records every workload
reached that limit, which says nothing, so the delayed runs use small records.

Records of varying length that are written in parts have no exact prediction. After one revoke the
client asks for the shortest recent length, and a longer record then costs a second round trip.

[Release 0.3.0](../measurements/measurements-0.3.0.md#segyio-and-other-write-patterns) has later runs with full records on an idle machine. Their delay comes from a
TUN device with eight queues and 64 KB packets, which carries the survey at 0.7 to 1.1 GB/s.

## Details of the design

These describe commit cb35149c.

### Write leases

A write without a pattern asks for exactly its bytes, from all of its groups at once: one round trip.
It enters the cache whole. While it waits for a later chunk it holds back revokes of the earlier ones
(C6), for 20 ms at first and twice as long after each loss. A write within one chunk also completes
if another node's concurrent write of the same bytes is saved while it waits.

| Pattern | Recognized by | First lease |
|---|---|---|
| Strided | Three equally spaced runs of adjacent writes among the first 12 unleased writes, or the 12 after a successful pattern | 4,096 slots |
| Sequential | Three adjacent writes of one size, or eight of any size | 32 times the write |
| Periodic | Any sequence of up to 511 writes that repeats for more than one period, or for 16 irregular writes | 4,096 slots for each of its ranges |
| One slot among others | More equally spaced writes among the last 1,024, in any order, than chance explains | 4,096 slots |
| Backlog | A **late** write, in a slot that a strided pattern has passed: in a gap that it left, or the third in consecutive slots | The rest of the gap, or 32 slots |
| From the previous file | One of the first eight unleased writes lies in its slots | 4,096 slots for each |
| Hinted | `hint_writes` | The whole pattern |

The lease is requested from all groups that it touches, at once. When half is used, four times as
much is requested. A file has up to eight guesses (the first two kinds), 64 backlogs and 256 other patterns. Writes may be out of order by 64 slots.
Late writes start only backlogs and periodic patterns. A grant that was cropped is requested again after 1, 2, 4, … misses.

| A pattern ends, and releases its leases | When |
|---|---|
| Revoked | At once for a skipped slot, the next one, or before its eighth write. Otherwise at the revoked slot |
| The stride has changed | A writer with one slot in each row writes a record between its future slots. The next first lease has only as many slots as the last two strides had, and grows when a write passes it |
| Idle | After 2,048 other writes, or 256 for a backlog. Hints stay |

A pattern is successful after eight writes and one for each group. After a failure none of its kind starts during the next 4 unleased
writes, and each further failure doubles that, up to 8,192.

Without a pattern, the first write of a record also asks for the extent of recent records that began
with a write of its size. If their lengths vary it asks for the longest, and after a revoke for the
shortest. Like all speculation, that part of the request is cropped at a conflict and revokes nothing.

After an acknowledgement the client releases the lease up to the flushed bytes (L2). The message travels
with the next batch to that server, at close, or after 5 ms per server in the cluster (at least 250 ms,
at most 1.5 s, plus up to half of that). Bytes that needed a lease twice keep it, for up to 1,024 ranges
per file.
