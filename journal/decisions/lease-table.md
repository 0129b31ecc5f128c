# The primary's lease table

## Problem

In the main job each group has a strided lease from each of up to 1,000 writers. Every flush must be
checked against them, every read searched for conflicts, and every refill cropped. An interval tree
does not help, because the bounds of all these leases overlap.

## Options

1. Scan the file's leases.
2. Expand the slots into ranges. Not built: a 2 TB file has 42.5 million of them.
3. Group the strided leases by stride and index them by phase, which is the offset modulo the
   stride. Interleaved writers have disjoint phases. Contiguous leases are indexed by their bounds.

Nanoseconds per operation with 47,008-byte slots, as the range of three runs. The machine had a load
average of 29 on 32 cores, so only the ratios mean much.

| Writers | Read conflicts, scan | Read conflicts, index | Crop, scan | Crop, index | Flush check, index |
|---|---|---|---|---|---|
| 10 | 122 to 168 | 139 to 238 | 388 to 724 | 89 to 163 | 119 to 183 |
| 100 | 687 to 1,142 | 166 to 287 | 4,629 to 6,698 | 126 to 226 | 144 to 254 |
| 1,000 | 6,295 to 10,917 | 241 to 398 | 37,769 to 70,034 | 180 to 297 | 212 to 351 |

With the scan, one refill by 1,000 writers in 48 groups would hold the servers' runtime locks for 2
to 3 s in total (calculated). Option 3 was chosen. Its weakness is many distinct strides in one
file, because each is searched separately.

Both indexes are one B-tree ordered by size class and start, which is much less code than an
augmented interval tree. With 100,000 contiguous leases of random sizes, one cycle of conflict
search, grant, flush check and release took 9.9 to 14.5 µs with classes that are powers of 2, and
6.6 to 8.2 µs with powers of 4 (three alternating runs). Powers of 4 were kept.

## Decisions by reasoning

- The server does not know a file's group count, and counts a lease over its whole region. Both
  sides then compute the same remainder from a release. The cost is that a conflict in another
  group's chunk also crops speculation here.
- Callbacks are paced per reading connection, not per holder. A pace per holder would make an
  occasional reader wait behind one that polls.
- A read lease is granted when the reply is sent, if the chunk's version is still the one from the
  start of the read. A tentative lease at the start could be revoked before the client had its grant.
- A `WAIT` read is indexed by its first hole, so a flush wakes only the reads that it can advance.

## Mistakes

- The first design resent every pending revoke after a report. A client whose grant was lost resends
  its request with the same ID, and the old revoke's completion would have erased part of the new
  lease. A report now completes the revokes of the leases that it omits.
- The first design let a client combine size replies from before and after a truncation. Replies now
  carry revisions.
- The first test of a read that a flush overtakes passed without reaching that case. It assumed that a
  read waits for all of the group's uncommitted mutations, but it delayed another chunk, and the read
  returned at once. A stricter assertion showed this.

## Details of the design

These describe commit cb35149c.

### Leases

A lease covers the bytes of a **pattern** (offset, length, stride, count) that lie in its
**windows**. A write lease excludes all leases of other sessions, and a read lease excludes their
write leases. The comparison is byte-exact.

A lease request has a pattern and a **needed** range, which is what a blocked write is waiting for.
The rest is speculative (L1).

- Leases that overlap the needed range are revoked, for that range only.
- Requests whose needed ranges overlap are granted in order of arrival. No other grant takes bytes
  that a queued request needs, so a request waits only for current holders and earlier requests.
- The grant has one window. It ends at the first conflict above the needed range, and begins at the
  needed range if there is a conflict below it. Speculation never causes a revoke.
- The search for that conflict stops after 2,048 leases. The grant then has at most the first 64 slots.
- A file's leases in a group have at most 64 strides. A request with a further one gets one slot.

For example, A holds [450, 460), and B asks for 100 bytes in every 200 with [200, 300) needed. B gets
the window [0, 450) at once.

Writers of the same bytes share a commit. If a session is granted a range on which it had no lease,
and one extent of its flush then covers the needed range of a request that was queued before that
grant, the request is answered `is_overwritten` when the flush commits. Its write is complete without
having been sent: it was concurrent with the flushed write and is ordered just before it. This applies
only to requests that set `is_whole_write`. If the flush fails, the response has no lease and the
client asks again.

A **release** erases a range from a lease's windows (L2). A **flush** is a list of extents in one
chunk, or of references in up to 64 chunks of the group, with their bytes or with references to a stripe.
The primary checks it against the session's write leases and orders it in the same step (L4),
and answers after the commit. Flushes and releases of a group never overtake each other, so the next
holder's flushes are ordered after the previous holder's. The flushes of one frame are answered in one
message, unless that would hold an answer for more than 50 ms.

### Locks

`fcntl`, `flock` and append locks live in the group of the file's first chunk. Each belongs to a
session and an owner in it, and locks of different kinds do not conflict. A request replaces the
owner's locks in its range, as `F_SETLK` does. It can test, fail with `EAGAIN`, or block until it is
granted or cancelled. Blocked requests are retried in order of arrival. Only held locks block a
request, so a steady stream of shared locks can delay an exclusive one. Deadlocks are not detected.
