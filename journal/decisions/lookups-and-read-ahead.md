# Lookups and read-ahead

## Problem

With long spans, a few primaries answer all reads of a survey, 128,000 or more a second. And a reader with one
thread and one `pread` per record got 36 MB/s on separate machines, where it needs 150. A record costs two round
trips, or three with a callback. The old read-ahead gave up at every hole or write lease, so it was off exactly
near the writers. It took ten adjacent records for a sequential stream, and its read leases let a stopped reader
block a write for 10 s.

All timings here are from one shared machine with 32 vCPUs, on tmpfs. Its load average is given with each.

## Lookups

The link to a primary packs the reads of one event into one request. Every range keeps its request ID, so resends,
cancellation and responses are unchanged. A compact reply format was not built: the responses of one event
already share a frame, and encoding them takes under 1 µs each.

Server CPU in µs per record, by `perf`: 7 servers, 100 writers, 10 readers, 60,000 records, one run each at a load of
100 to 130, so with cold CPU caches.

| | Reads | Sending responses |
|---|---|---|
| 0.2.0 | 6.8 | 1.3 |
| Lookups; references straight from the index; one commit waiter per batch | 6.1 | 1.0 |
| Two index queries in place of four, and a hash table of reads | 5.2 | 0.7 |
| The same, with serial readers under lookup leases | 5.7 | 0.8 |

The first column excludes validating and routing, which now happen once per lookup. I had guessed 2 to 3 µs. The profile is
flat: listing the references takes 1.4 µs, and the lease table 0.8.

Gets for adjacent extents of a fragment are merged. In the simulator, 32 records of a stripe with two data fragments need two gets.

## The lookup lease

| Question | Choice | Rejected |
|---|---|---|
| The next record is not written yet | The prefetch waits at the primary, indexed by the write lease that blocks it | Asking again, which is polling. Waking by range: one release spans the records of all 400 writers |
| When does the lease of a waiting prefetch begin? | At the sending, plus the waiting time that the reply states | At the sending: it would arrive expired |
| A read meets a prefetch in flight | It waits, until the primary announces that the prefetch is deferred | Always asking again, which sends inline bytes twice |
| Failover | The lease needs a renewal and dies with its route, so the grace period covers it | A new primary waits 500 ms, which would delay every handover |
| Expiry | The bytes stay, and equal references revalidate them | Fetching again: under overload, slow fetches would double the load |

The model in `tests/models/test_lookup_lease_rules.py` came first. It has 6,267 states and finds a stale read without any one of its
11 rules. It confirmed that the failover rule needs the renewal: a session that has ended is not awaited. Random seeds
detect 10 of the 11 switches that the scripted races use, nine of them by seed 127. Only the script finds a grant in the grace period.
The seed that found the route rule stopped doing so after other changes, so CI leaves that rule to its script.

## Predicting reads

The guesses from two or three reads stay. A read that no stream predicts also searches the last 1,024 reads, with the code that
finds write patterns. Simulated, at a round trip of 2 ms, with stripes and 400 rows, learning included:

| Pattern | Reads per round trip; 150 MB/s needs 6.4 |
|---|---|
| Ten adjacent writers in turn | 49 |
| Ten scattered writers in turn; in random order | 33; 27 |
| Sixty scattered writers | 106 |
| Header and samples in two calls | 37 |
| 25 records of each of ten writers in turn | 46 |

The last pattern failed twice. Its period of 250 reads took longer than a lease, so every prefetch expired, which kept the reader
slow: 5,950 round trips for 4,000 inline reads. Renewing the next 32 unread entries together gave 481. A pattern that had just been
found also missed for a whole period, because only a hit started its prefetch. Fetching its first slots at once gave 59.

Replies to deferred prefetches may wait 50 ms for other responses. That cut a following reader's gets from 4,324 to 1,929 for
16,000 records, and raised its largest lag from 451 to 475 ms.

## Real processes

Twelve servers. The reader is in its own network namespace, behind a relay between two TUN devices that adds 1 ms each way.

Following ten writers at 150 MB/s for 3 s, with `--serial`, one run each of an `-O1` build at a load of 33. Write-to-read p99 in ms:

| | Equally spaced writers | Adjacent writers | File order |
|---|---|---|---|
| `seamfs_pread_wait` | 197 | 239 | 218 |
| `seamfs_pread` | 206 | 231 | 285 |
| Mount | 256 | 231 | 264 |

A Python loop over a finished file, through a mount. Three alternating runs at a load of 90 to 130, where waking a FUSE
thread limits every row to about 10,000 calls a second:

| | 0.2.0 | Now |
|---|---|---|
| Ten adjacent records per row, MB/s | 48, 49, 49 | 118, 137, 134 |
| Ten scattered records per row, MB/s | 98, 104, 94 | 108, 136, 128 |
| File order, MB/s | 214, 186, 165 | 136, 183, 157 |
| Blocks of 10 KiB, as `tar` reads, MB/s | 67, 49, 90 | 43, 28, 34 |
| The same on loopback | 52, 40, 44 | 63, 74, 62 |
| Depth slices at a stride of 4,240 bytes, reads/s | 4,119, 5,816, 4,496 | 10,788, 9,682, 5,565 |
| Random records, reads/s | 128, 128, 125 | 152, 149, 140 |
| Holes, reads/s | 50, 50, 53 | 285, 274, 295 |

File order and `tar` were slower behind the relay, and faster on loopback. The cause was not isolated.

## Separate machines

On 24 servers, with twelve readers that each need 150 MB/s, serial readers of equally spaced writers kept up: write-to-read p99 0.7 to
0.8 s, and 1.3 s through a mount. Two patterns fell behind, with windows of a quarter of the cache:

- Ten polling threads: p99 above 4.4 s, against 0.8 s on 0.2.0. Their reads form strides by accident. The longest stride won, so such a
  stream took a read from a real one, which then ended. It also kept a share of the memory for 2 s. Now every matching stream
  advances, and a short one is not counted. In the simulator, misses fell from 234 to 54 in 4,000 reads. Behind the relay they fell from 199,
  1,297 and 964 to 76 in 16,000, and the reader's CPU from 2.0 to 2.9 s to 1.6 s.
- Ten adjacent writers: about 120 MB/s, with few misses. Presumably the window, refilled when 53 ms remained, was shorter than the tail
  of the gets. It now has half of the cache, and a large one is refilled at three quarters.

At a load of 80 to 140, the lag behind the relay was 2 to 7 s with and without these changes, so those runs do not show their effect on it.

## Holes

A hole cost a read, a size query, a second read and a second size query, which only detected truncations. The reply now carries
the revision of the last truncation, which saves that query. A size from an earlier read is a valid lower bound by the same test, so
later holes below it cost one message. A read at the end of the file still asks every primary of the file.

## Silent holders

When two holders lost power, the first 64 reads bypassed them and used up the budget for late holders. The next read waited for the
connection's timeout: 4,190 ms in the simulator. A holder that has answered nothing for twice the late time is now bypassed without
a budget, and a decode does not wait for its answer. The longest read takes 119 ms.

## Readers that fell behind at saturation

On 80 servers, write-to-read p99 was 1.0 to 3.5 s, against 0.3 s for 0.2.0. I suspected the one busy primary. The reports of the single
readers showed otherwise. The median reader's p99 was 285 to 370 ms, against 277. The readers above 2 s had lost 30 to 83 core-seconds to
other guests in a run of 60 s. Their lookups were no slower, but their gets took 19 to 28 ms instead of 14. A batch ran its lookup and then
waited for its slowest get, which on those machines presumably exceeded a writer's 70 ms. With 0.2.0 they needed only 0.6 of the rate.

Batches now get read-ahead. The primary's time in `ReadService`, by `perf`, with 100 writers and 10 readers on one group, one run each at a load of 80 to 100:

| | µs per record |
|---|---|
| Before | 3.6, 3.6; of those, 1.6 to 1.8 are cache misses in the index |
| Prefetching a lookup's rows together, and starting each search at an interpolated index | Those misses take 0.2 |
| With whole batches prefetched once one probe had arrived in time | 7.0, presumably because windows reached the writers' leases, and were deferred and cancelled |
| With windows that end at the last granted probe | 3.3, with 55% of the records prefetched |

## Two causes of slower small calls

- A prefetched chunk shared its frames with its neighbors, and so was copied, under the runtime lock. A frame is now charged once, and shared.
  Behind the relay, 15,000 records in file order took 3.4 to 3.8 s before and 2.4 to 3.1 s after. 0.2.0 took 2.4 to 3.2 and 2.1 to 4.3 s
  beside them. The load was 80 to 150.
- A truncate had begun to revoke only the bytes beyond the new size. Writers took that for a conflict, dropped their streams and backed off,
  so presizing a shot's file cost them their pattern. This had no measurable effect on the rate of eight writers.

## Details of the design

These describe commit cb35149c.

### Read-ahead

The client prefetches the next slots of up to 512 **streams** per file, under
[lookup leases](lookups-and-read-ahead.md#lookup-leases).

| Stream | Recognized by |
|---|---|
| Sequential | Two adjacent reads of one size, or three of any size |
| Strided | Three equally spaced reads of one size among the last 32 unmatched ones |
| Periodic, or one slot among others | As for [writes](write-patterns.md#write-leases), among the last 1,024 reads |
| Strided batches | Batch calls of four or more equally spaced ranges that continue each other. One slot, 2 to 16 batches ahead, is requested first, and the window ends at the last such slot that was granted |

A window starts at four times what the stream has read, and settles at 200 ms of its rate. The active streams
of all files share half of the cache, with at most 64 MiB and 2,048 slots each. After 64 reads, gaps of up to
8 KiB are fetched too, unless another node holds one.

A prefetch of bytes that are not written yet waits at the primary until their writer releases them, for 2 to 4 s
at most. It causes no callback, and no read waits for it. A reader that follows the writers therefore settles about as far
behind them as their releases are late. Prefetched bytes stay until they are evicted. After their lease has expired,
one lookup makes them usable again if their references are unchanged.

### Lookup leases

The reply to a `PREFETCH` read carries a **lookup lease** on the returned bytes (L15). It lasts 500 ms and is
never renewed or reported.

- The primary grants it only outside a grace period and a truncation, on bytes that no other session holds
  or awaits for writing.
- The reply states the 500 ms plus the time for which the read waited. The client counts 95% of that from
  the sending of its request.
- A write or truncation that needs the bytes sends one revoke, and waits for the release or the expiry. So a
  stopped reader delays it by 500 ms at most, and keeps its session. Speculation is cropped at the lease.
- The client drops the bytes on a revoke and on its own write, and does not prefetch what it has not saved.
- The client uses the lease only under a renewal, and only on the connection and lease epoch that granted it. The
  grace period therefore covers a failover, and a new primary waits no longer.

A group grants at most 262,144 lookup leases in 500 ms.
