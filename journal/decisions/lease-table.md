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
