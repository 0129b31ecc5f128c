# What permits a storage server to delete, overwrite or forget

P9 lets SeamFS stop, but not erase what may be the only copy. Several bugs of 0.4.0 had one cause: something unreadable, silent or evicted counted as proof that nothing was there.
The rule is now that each such step needs a positive proof, and does nothing without it. A model made this list by reading `src/server` and `src/shared/placement`.
Rows marked *fixed* lacked a proof in 0.4.0, and rows marked *open* still do. The servers' copy of the metadata is not covered here.

## Replicas

| Step | Proof | If the proof is absent, unreadable or beyond a bound |
|---|---|---|
| `delete_if_surplus` deletes a copy | The group is fully replicated, the copy has no commit inside a gap, and since it became surplus the primary has read all its chunks and has no finding (D8) | The copy stays. With damage, its target is a holder again. A restart or a new primary repeats the proof. [*Fixed*](../bugs/replication/surplus-copy-was-the-only-intact-one.md). The primary must also have [each byte of the copy](../bugs/replication/surplus-copy-was-not-compared.md). *Open:* an evicted truncate counts as an explanation |
| A resync starts | The copy has no commit inside a gap (R7) | The group stops until `accept-loss` |
| A resync replaces a chunk | The primary has read it with its checksums, and has the bytes of that range | Corrupt bytes become placeholders, and the backup keeps its own. [*Fixed*](../bugs/replication/corrupt-extent-stops-a-rebuild.md): it waited for ever |
| A resync drops bytes that the primary lacks | A recorded truncate, an abandoned version or an accepted loss (D2) | They stay, with a finding. They are unverified if the truncate or the epoch has left its bounded list. Corrupt ones become placeholders (*fixed*) |
| The same, on a copy that missed the upgrade from formats 1 to 3 | None: `may_have_unrecorded_removal` guesses | *Open*, see below |
| A resync replaces a file's size floor, time and truncates | The primary's row | If the primary has lost the row, the backup's is lost too. Its bytes stay, and the scrub does not restore them (D6) |
| Repair replaces a corrupt chunk | Intact bytes of the same version, or extents that both versions provably share | The chunk stays, and reads fail. Unverified bytes count as corrupt, and so do local bytes that the source lacks. [*Fixed*](../bugs/replication/repair-copies-a-hole.md) |
| A scrub merges a chunk | The extent is verified, of format 4, and on a streaming member | A finding |
| `drop_corrupt_chunks` | An operator has accepted the loss in this very lease epoch | The group waits |
| A truncate | The manager's record, saved on the primary's disk first | It waits |
| A group skips a truncate | Every holder is streaming, and none has the file (D7) | It commits the truncate. [*Fixed*](../bugs/replication/repair-restores-truncated-bytes.md) |
| A write fills a hole of a write-once file | No finding and no unsalvaged loss covers it | It fails. [*Fixed*](../bugs/replication/write-once-bytes-that-cannot-be-read.md) |
| A deleted file's chunks and fragments | A tombstone, saved on this disk first | They stay |
| The tail is trimmed | Every member has the entries, or the memory limit | The member gets a resync |

## Findings and evidence

| Step | Proof | If the proof is absent, unreadable or beyond a bound |
|---|---|---|
| A scrub erases missing bytes | All holders and the disks that had the bytes are equal, or the bytes are present again. Or a truncate or a tombstone | The finding stays. [*Fixed*](../bugs/replication/scrub-erases-unchecked-findings.md) |
| A scrub erases a missing stripe | Each stripe of the chunk was located, or the loss is accepted | The finding stays. *Fixed* |
| A scrub erases another difference | All holders that are not out are equal | The finding stays. No replica had a hole |
| The list of findings is full | None needed | It covers more: gaps between ranges, then whole files, then ranges of inodes |
| A resync resets the backup's findings | It compares everything again, and the primary keeps its own list | |
| The 256 unrepaired chunks in memory | None needed: they feed only status, and D8 reads the disk | A read or the store's scrub finds the others |
| A gap is dropped | Every disk that it names has reported no commit inside it | The list grows beyond 16. [*Fixed*](../bugs/replication/seventeenth-recovery-forgets-a-gap.md). A [provably old image](../bugs/replication/old-image-counts-as-the-missing-disk.md) does not count |
| A gap with a conflict is dropped | `accept-loss`, while the conflicting disk is present. The command names the disk that it erases (*fixed*) | The group waits |
| The oldest end of an epoch, or the oldest truncate, is evicted | None | The eviction is recorded, and older bytes are unverified |
| A resync resets the copy's commit point | R7 has passed. `commit_before_resync` keeps it for D2 | |
| The group's metadata does not parse | None needed | The copy is inexact, and gets a resync |
| The 1,024 stored corrupt fragments | None needed | A full or unreadable list starts a scrub |

## Stripes

| Step | Proof | If the proof is absent, unreadable or beyond a bound |
|---|---|---|
| A stripe is collected | Every group has closed it, and no primary or running backup refers to it. No finding, gap or accepted loss covers it (S5) | Any error ends the task. Without a manifest, all groups are searched. *Open:* a backup that is down is not asked, so a reference that only it has needs a finding |
| A stripe inside a gap is collected | `accept-loss`, which names the disks (*fixed*), or a committed overwrite | It stays. A full table of overwrites is emptied, which keeps more |
| A rewrite or a conversion precedes the first write after a gap | `accept-loss`. The rewrite then counts as no write, and the old stripe stays (S6) | Repair waits, and status says why. [*Fixed*](../bugs/stripes/rewrite-without-a-recorded-loss.md) |
| A duplicate fragment | The kept one was just read from its disk, and is not being deleted (S4) | It stays |
| A fragment is replaced | It was rebuilt from verified data, with the same shape | `EEXIST`, or it stays |
| Corrupt fragments of an unreferenced, retained stripe | All members are present with their disks, and it has too few fragments to have been acknowledged | They stay with their stripe. [*Fixed*](../bugs/stripes/corrupt-fragments-of-a-retained-stripe.md) |

## The store

| Step | Proof | If the proof is absent, unreadable or beyond a bound |
|---|---|---|
| A directory is formatted | It is empty | The disk fails, also for an unreadable identity |
| Replay ends before the last frame | The frame is torn, and no later one calls it durable | The disk gets a new ID, and its segments are preserved in `damaged/`. More than 32 unreadable blocks fail the disk |
| A segment is removed | No extent of the index is in it, and the removals are durable | Compaction leaves corrupt extents in place. An inconsistent count fails the disk |
| The index database is deleted | The whole journal has been verified | The files move to `damaged/`. *Open:* two bad files of one archive give up the whole index |
| Journal files are removed | A later snapshot is durable | It is not read back, but the database still has the rows |
| An archive is removed | A complete scan has found no pointer to it | Any error ends the pass |
| Packing erases rows | The block decodes to exactly these rows, and they have not changed (D1) | The server aborts, and erases nothing |

## Why some stay open

No fix of these was attempted.

- **A reference that only an absent backup has** matters only for rows that vanish without a checksum error, which D1 is meant to exclude.
- **Evicted truncates.** Without the record, a resync keeps the bytes as unverified and a surplus copy deletes them. Each is wrong for one of two indistinguishable histories.
  Only an unbounded record, or a truncate that waits for an absent disk, would decide it. A replaced disk may never return, so nothing could end that wait.
- **Exact findings, and two bad files of one archive,** need a new kind of index row and a partial rebuild of the index. Both end in `EIO` or a wait today.
- **A finding that a pending truncate will end** fails reads for a while, and returns no wrong byte.
- **A truncate whose map is lost with etcd.** Backups would have to save the map before they apply it, so the group's later commits would wait for a manager (P10).
- **Groups of four with two old disks** equal a clean power loss with one dead server, so only waiting for the fourth disk at every such start would narrow the case.
- **fsync before a stripe's last fragment** is the [intended trade](../../docs/guarantees.md) of three parity fragments. The loss of three servers is beyond the fault model, and ends in `EIO`.
- **Bands that every group has lost.** The old and the new clients wait for the same `accept-loss`, so storing known strides earlier only shifts a race.
  A sound fix puts them into the lease reports, and holds proposals during the grace period. The older clients get `EIO` today, and no wrong byte.
- **The guess for formats 1 to 3.** Those formats did not record the truncate, so no proof exists. Keeping the bytes as unverified
  [made intact files unreadable](../bugs/replication/upgrade-makes-intact-files-unreadable.md) after an upgrade with one server absent. It needs a command that discards unverified bytes first.
