# Columns, decided for each band

## The problem

With spans of 2 GiB, writers that keep in step all commit to one primary, which saturated near 125,000 records a second. The target is 1.06
million into one file. Every primary has to work at every moment, while an fsync still costs only one or two commits.

## Mappings that need no decision

They would have no state to lose, so they were considered first. `bench/layout_model.py` charges 60 µs for a commit and 7 µs for a record with its lookup,
at the target rate on 32 groups. Each cell is calculated: the commits of an fsync, and the cores of the busiest primary in its busiest 100 ms.

| Mapping | 100 writers | 400 | 1,000 | 4,000 |
|---|---|---|---|---|
| Spans of 2 GiB | 1.1, 4.16 | 1.3, 4.40 | 1.6, 4.48 | 3.7, 4.66 |
| 512 MiB | 1.3, 1.10 | 2.1, 1.28 | 3.7, 2.00 | 11.9, 2.68 |
| 128 MiB | 2.1, 0.64 | 5.4, 0.93 | 11.9, 1.74 | 25.0, 2.38 |
| 32 MiB | 5.3, 0.67 | 18.4, 1.63 | 25.0, 1.96 | 27.0, 2.28 |
| 1 MiB | 22.5, 1.66 | 27.1, 1.93 | 9.1, 0.83 | 21.4, 1.59 |
| Columns | 1.9, 2.80 | 1.9, 0.72 | 1.7, 0.41 | 1.2, 0.37 |
| Columns of a wrong stride (1.13 times) | 5.0, 3.48 | 19.0, 2.30 | 26.0, 1.87 | 27.7, 2.06 |

No span size stays under half a core, and no other fixed mapping can: one that keeps the offsets x and x + S together for two nearby strides also keeps x and x plus their
difference together, so it keeps a row together. A relay saves messages, but each group still checks and orders a commit for each writer, a reader's lookups still go to
all groups, and a flush could overtake its connection's releases (L4). It was not built.

A wrong stride loads the busiest primary less than 2 GiB spans do, though all primaries together more. Columns are weak with 100 writers, whose row has four chunks.

## Where a decision lives

| Option | Verdict |
|---|---|
| The manager | A survey would stop without it (P10) |
| The file's row in the store | It would grow with the file, and each write changes it |
| One group for each band | Losing that group hides the other groups' bytes, and a new decision makes them holes |
| Every group, write-once, as bytes of a second inode | Chosen. Replication, resync, scrub and repair needed no change, and 180 TB take 84 KB in each group |

A reader decides a band too. Serving holes from an undecided band would need its leases and waiting reads to be routed again after the decision.
The price is one round trip for each band and client, and five with three commits for the first client. Streams hide both by asking ahead. Scattered accesses do not.

## Measurements

`bench/index_scaling.py`, 1,000 writers, on tmpfs, one run each, on a machine with a load of 150 on 32 cores. The last column is the process of each second's busiest server, which is
also a backup of two groups, scaled to 1.06 million records a second.

| Groups and servers | Readers | Records a second | Commits per fsync | Cores, median second |
|---|---|---|---|---|
| 8, spans | 100 | 98,000, paced | 2.1 | 5.5 |
| 8, columns | 100 | 99,000, paced | 1.4 | 2.7 |
| 32, columns | 100 | 221,000, of 400,000 offered | 1.9 | 0.77 |
| 8, columns | 0 | 729,000, unpaced | 1.2 | 1.0 |

The target of half a core is missed by this measure. The last run had one second with few commits, for an unknown reason.
A real survey of 3 GB with 100 writers saved 0.28, 0.43 and 0.29 GB/s on four shared cores, against 0.21, 0.41 and 0.42 for 0.3.0 in turn, which is noise.

## A wrong guess

A stride that changes every four rows was expected to get spans. On real processes it got columns: its five record sizes repeat, so the client found a period of 20 rows, and each fsync
went to every column. Several channels for each writer would have done the same. A writer now proposes a stride only if one slot has 3/4 of its bytes.

## Listings

A listing asked every group for one page, and kept only what lay below the lowest end, so with spans all but one page were wasted. Each group is now paged from its own position,
for up to two spans in one call, and merges the extents of different writers for `holes`, `SEEK_HOLE` and copies. On the last file above, `holes` checked 42.5 million
records in 12.6 s and 47 server CPU-seconds, before the index had packed rows. With 248 groups on 8 servers, half as many took 13.4 s and 33 CPU-seconds.
Both miss the target of 10 s. A primary runs each page's queries at least twice, once to find out whether they would block.

## A file's groups

Consecutive groups were neighbours on the ring of targets, so a file's 16 groups lay on about 20 of 128 servers. From 64 targets on, each new group is now 0.38 of the ring
from the previous one. At 40 targets, that made a joining server exceed the planner's limit of 24 peers, with 26, so smaller rings are unchanged.

## Details of the design

These describe commit cb35149c.

### Bands and columns

A file with spans is divided into **bands**: two of half the longest span, and then doubling five times, to 32 GiB. Band 0 has spans.
Each other band has a **stride**, which is 0 for spans. Otherwise each row of that many bytes is divided into one **column** for each group, or
fewer if a column would be under 1 MiB. A chunk belongs to the column of its first byte. A writer of that stride thus commits to one or two groups,
and all primaries share the load at every moment. Files of format 3 have only band 0.

The first client that needs a band decides it (B1):

1. It asks the group of the file's first chunk. If that has a complete record, the band is known.
2. Without a record there, it asks the other groups, in case the first one has been lost.
3. It stores their stride, or else its own proposal, in the first group. A record is written once, so the first proposal wins.
4. It copies the winner to all other groups, and marks the first record as complete. An accepted loss in any of them voids that mark.

A writer proposes its stride if that has held for 12 rows and a quarter of the band's size, with 3/4 of its bytes in one slot of the row, and otherwise 0. It does so a quarter to half
of a band ahead, or up to 3 s of its progress (B2). A reader proposes the previous band's stride, and only when a call needs the band.
After a change of stride, an fsync commits to more groups until the decided bands end.

A group keeps 16 bytes for each band as inline bytes of the file's **band table**, the inode with bit 61 set. It is replicated and repaired as
a file is, no truncate reaches it, and the file's tombstone deletes it. Requests and manifests carry the strides of the bands that they touch.
A primary refuses a request without them, and the collector treats such a manifest as damaged. Speculative leases, size queries and listings
need no band: they go to all groups.
