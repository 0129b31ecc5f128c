# Disk format 4: recorded truncates and a version for every extent

## Problem

A chunk that a primary lacks may be lost or truncated, and format 3 could not tell. Four mechanisms guessed: the group's last 64
truncates, the backup's inference from listings and modification times, an in-memory log of truncations for appends, and the sizes
and times that groups reported for a metadata recovery. Each had a known counterexample. References had no version, so one uncommitted
write made a backup drop its whole chunk. A primary that was known to lack a chunk still served it as zeros.

## Design

| Part | Choice | Rejected |
|---|---|---|
| Truncates | A list for each file and group, without the entries that a later, shorter truncate supersedes. The primary computes it and the truncate's mutation carries it whole, so the store keeps opaque bytes. | A list for each group: truncates of other files evict the one that matters. |
| Its limit | 128 entries. Those that dropped no bytes go first, because no intact replica needs them. Bytes that an evicted truncate may explain stay and read as `EIO`. | Merging the oldest entries and deleting by the result, which can delete the only copy. |
| Uncommitted writes | The last version of each lease epoch. A version beyond it was abandoned. | The backup's commit point alone. It lags, so a later version is not provably uncommitted. |
| Repair of a primary | An ordered write of the extents that any streaming member has. | Repair from a backup in resync, which the plan had assumed: see below. |
| Old rows | Read as they are. An extent gets its chunk's version just before the chunk changes. | A pass over the index, whose time grows with the data and which needs a cursor to survive a kill. |
| Interrupted truncations | Each group records the truncation's revision, so a recovery can resume one that may have finished. The map lists the groups that it resizes. | A record in every group of the layout, which costs each `O_TRUNC` a commit in all of them. |

**Committed is not enough.** A backup that was away has committed bytes, but a write that it missed may have replaced them, and the
primary may have lost exactly that write. Restoring them would serve stale bytes. So each file stores the version of its last write,
and a backup that has missed it marks what it keeps as unverified. The mark is a bit of the version. A separate special version was
the first idea, but every recorded truncate is newer than it, so the next resync would have deleted the bytes.

**Found on the way.** `fallocate` was a truncate to the primary's own size. If the primary had lost the end of the file, the backups
dropped theirs. Growth now has a record that drops nothing: `GrowthDropsNoBytesThatThePrimaryLacks`.

## Index size

40 writers saved 20,480 records on six servers. The figures are the keys and values of the chunk rows in the index journals, in
bytes per record. Two runs of each differed by at most 0.2.

| | References, each replica | Fragments | Total |
|---|---|---|---|
| Format 3 | 30.9 | 42.8 | 135.5 |
| Format 4 | 25.1 | 34.9 | 110.2 |

A version is the difference from the previous extent's. It is paid for by dropping what most extents repeat: the offset, the stored
length and the writer. Bit fields keep a decoded extent at 64 bytes. A stripe's references in one group share a version, so a later
block encoding needs one for each stripe.

## Checking a file with corrupt chunks

`holes` reads each record of a file with known damage. The first attempt did not finish 4,254 records in 240 s, because every read
waited for a repair's 12 attempts. Once a repair of the file has failed, a read now asks each holder once. The whole test then took 45 s.

## Cost and limits

- The source grew by 924 lines, where a reduction was expected: repair, ranged findings and the row encoding are new.
- No command makes unverified bytes readable. They must be written again.
- Bytes from before format 4 are never restored automatically.
- A backup that misses more than 128 ascending truncates of one file, each of which drops bytes, [caused a finding](../bugs/replication/evicted-truncate-of-an-absent-holder.md) in an intact group.
  So did one that missed a truncate which format 3 had not stored, [until a later fix](../bugs/replication/upgrade-makes-intact-files-unreadable.md).
- A read of a chunk with over 512 extents joins neighbours, so a copy gives them the newest of their versions.

## A wrong test

`RandomLostChunkTest` mixes lost chunks with writes, truncates, abandoned writes and failovers. Its seed 76 restored an abandoned write.
The test had put that write into the primary's store while the primary still ran, and a mutation of the servers' own then committed the same
version. No primary issues a version twice, so the test now cuts the primary off first.
