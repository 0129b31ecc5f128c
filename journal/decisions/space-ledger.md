# A ledger for each disk's space

## Problem

Admission compared a disk's free bytes with a published threshold, and debited nothing. Four open bugs had that cause:

| Bug | Because |
|---|---|
| [Concurrent writes took reserved space and the disks' reserves](../bugs/space/large-appends-take-a-reservation.md) | Only the primary checked inline bytes, against its own disk. The store's free bytes also fell only by whole segments, after a delay |
| [A reserved file took another's reservation](../bugs/space/reserved-file-takes-another-reservation.md) | Every reserved file could use all reserved space |
| [A partly saved append waited for space](../bugs/space/partly-saved-append-blocks-on-full-disks.md) | Its groups admitted their chunks independently |
| A demoted disk among m + 2 throttled a survey if most space was reserved | The writer guessed from the map whether replicas would fit |

The manager may see no message per record, a survey's commit may get no further round trip, and all must work without managers.
[The manual](../../docs/internals/space.md#the-ledger) describes the result. Options marked as rejected were not built.

## Accounts

| Option | Result |
|---|---|
| A limit per file and disk | Rejected. A reservation of 1 MiB lives in one group, and its share of each of 256 disks is 4 KiB |
| A write must leave the other files' balances (chosen) | A file needs no limit of its own, and a stale balance only delays others |
| A file beyond its balance stops at one margin | Built first. After one reserved file had overrun, the other had exactly its balance, and failed on the log's overhead while the managers were down, with and without stripes |
| That floor rises with the file's own excess (chosen) | The second file keeps 3/8 of a margin for the same. `ReservedFileTakesNoOtherReservation` passes |

## Replicas within a reservation

`statfs` and reservations count stripes, but small batches are replicated.

| Option | Result |
|---|---|
| Reserve three times the size | Rejected. It refuses reservations that `df` reports as free |
| Withhold headroom, up to half of the rest (0.3.0) | Reserving 2 of 10 TB left 6.4 TB, and above a third of the free space it did not suffice |
| Replicas take only unreserved space, and refused bytes become a stripe (chosen) | With the usual fragment size such a stripe has one data fragment and saves nothing (`M10.width`). At full width, a survey with an fsync per record writes a reservation of all free space |

The same rule serves the demoted disk: the writer replicates until a ledger refuses, and needs no reserved bytes in its map. The survey of
`DemotedDiskOfFourThrottlesNoSurveyIfMostSpaceIsReserved` keeps over 90% of its rate.

The cost: on a cluster without unreserved space, each small batch is sent inline, refused, and sent again. Batches below 2 KiB stay replicas, which
the headroom used to cover.

## Backups

| Option | Result |
|---|---|
| A backup refuses an entry | Rejected. The primary has applied it, and nothing rolls an entry back |
| Ask the backups before each write | Rejected as the rule, because it adds a round trip. It remains as the path for a flush that exceeds its credit |
| Each acknowledgement reports the free bytes | Rejected. An idle primary's figure is stale, and all primaries spend the same bytes |
| The backup holds a credit for each primary (chosen) | One request per half credit, off the commit's path |

Credits of idle groups are lost to other writers, so they are capped at half a margin, and recalled when space is short.
Without credits (`M10.backups`), four writers of 8 MiB still take a reservation, and four of 24 MiB a disk's reserve. With them, 16 writers do neither.

## Appends

A grant from the primary alone would end with a failover, so every member holds it, by group and file. Replicas alone would refuse an append that
fits only as stripes, or that touches one full disk. Its stripes are then written first, and the references committed afterwards.
That failed at first for 70 MiB in 100 MiB of free space, and passes since such stripes also use members that answer late, which keeps their width.

The code that withdraws a refused append stays, for appends of one flush. So does the wait for the rest of a partly saved one, if a member has lost
its grant: a failure would tear the record, and a success would claim bytes that are not saved.

An append that crosses a chunk boundary takes one more round trip to its primaries and their backups. No rate was measured for this change.

## Overwriting a nearly full cluster

A file of 90% of `df`, on six real servers of 512 MiB, is overwritten in place. 0.3.0 finished in 66 s, mostly as replicas, with 32 MiB left. The exact count of
the log's tail took that slack away. One run each, except where noted:

| Version | Result |
|---|---|
| The ledger | `ENOSPC` after 62 s. No disk had a weight, so every overwrite replaced a stripe by replicas |
| Stripes use members of weight 0 once a third have none (`S7.full`) | `ENOSPC` in both runs. Idle credits held the half margin that this opens |
| Credits count toward the margins that fragments leave, alone | `ENOSPC` after 66 s |
| Both | `ENOSPC` after 169 s. Each refused stripe was attempted five times, and its abandoned fragments took the collected space |
| Both, and such a stripe is attempted once (chosen) | Finished in 58 and 53 s, with the stored bytes level |
| The credits' change, and weights down to 1.6 margins while collecting | Finished in 125 s, with replicas near the end |

## Details of the design

These describe commit cb35149c.

### The ledger

Each target has a `SpaceLedger`, which admits every fragment and every inline byte of a client (M10). A write may take the available
bytes, less those that are promised to others. The store's figure falls with each append, to the byte.

| Promise | For | Ends |
|---|---|---|
| **Balance** | One reserved file | With its writes to this disk, or the next map |
| **Credit** | The inline writes of one primary to this backup | When they arrive, or the primary returns it |
| **Grant** | One append | With its writes or its release, or 10 s after the last renewal |

References, repairs, rewrites of stripes and copies for a rebuild need no admission. Only [the margins](capacity.md#as-a-disk-fills) limit them.

#### Balances

The manager measures the reserved files twice a second. When the map misstates them by an eighth of the unreserved space, it publishes
each file's unwritten bytes, and each disk's share of their sum in proportion to its free space. A disk divides its share among the
files. Writes send no message to a manager. While a disk has a share, a write must leave the other files' balances, and also:

| Write | Leaves |
|---|---|
| Of a file without a reservation; inline bytes that the client could write as a stripe | Two margins, and the disk's whole published share. A debit may be for an overwrite, which uses no reservation |
| Beyond the file's balance, if another file has one | A quarter of a margin plus the file's earlier excess, at most one margin |
| Any other of a reserved file | A quarter of a margin for fragments, and nothing for inline bytes |

Bytes that were refused inline become a stripe of the set's full width, which for a reserved file may use members of weight 0. If that
fails too, they are sent inline again, and may then use the balance.

#### Credits

A primary commits inline bytes only within a credit from each streaming backup, and renews it when half is spent. A credit is at most
1/32 of the margin, or 256 MiB. A reserved file has its own, which is returned after an idle second. Those for other files add up to
at most half a margin, and are returned when less than that is left for them. A flush that exceeds a credit, as a reserved file's first in an idle group does, waits for one round trip to
the backups, and the group's later requests wait behind it. A backup that is being resynchronized is not asked.

#### Grants

An append within one chunk is one atomic flush. Any other first obtains a grant from every member of its groups (C9), and renews it every 2 s.
Members keep a grant through a change of primary, and honor it from their spare segments if another program fills the file system. If a member
refuses, the client stores the append's stripes before it commits any reference to them. If that fails too, it releases the grants and
repeats both until the append fails with `ENOSPC`.
