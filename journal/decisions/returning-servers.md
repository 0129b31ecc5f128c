# A returning server gets only what it missed

## The problem

Each restart read the index row of every fragment in the server's stripe set. A resync listed every chunk of a changed file, and a killed primary
nearly always needs a resync. No shortcut may trust a disk, because an old copy can look like a current one.

## Options

| Option | Verdict |
|---|---|
| Trust the disk's ID and watermark | A disk that is old by less than 7 s passes |
| A stored tree of digests over chunk indexes | Exact, but every write would change a row on each level. Not built |
| An invertible Bloom table for each set | Locates a few incomplete stripes, but needs 64 KiB for each set and checkpoint. Not built |
| One digest for each file, and hints in memory | Chosen. A wrong or missing hint costs only time |

**Groups.** The store already had a digest of each file's chunk versions, which a resync compares on every page. Each member now remembers the regions that
changed last. The primary copies their differences first, and the digests then match. The protocol did not change.

**Stripes.** For fragments, the store's digest is now the hash that sums to zero over a complete stripe. The stripes in flight would keep that sum from zero, so the store also
keeps the part of the newest epoch, which a listing subtracts. Duplicates from resends would do the same, so the completion scan now deletes them within seconds.
The listing of rows runs meanwhile, and ends at the first page before which the sums are zero. No waiting time had to be chosen.

A digest says nothing about rows that the index has lost. The passes without a cause and the scrub therefore still read all rows.

## Measured, and a miss

In the simulator a restart now lists no fragment of a complete file, and a resync lists two pages of a changed file. Real processes were measured once:
six servers on four shared cores, tmpfs, a build with `-O1`, records of 528 bytes, and a server that is killed during writes to the file and returns after 10 s.

| Records | Until `seamfs status` is healthy, for two servers |
|---|---|
| 0.5 million | 1.7 and 1.9 s |
| 5.1 million | 29 and 13 s |

That misses the aim. The groups were not the cause: in a further run with 2 million records they were in sync within 2 s. The overloaded writers had left narrow
stripes, which the collector was widening throughout. The returning server still has fragments of the stripes that were deleted meanwhile, and the deletions in progress
keep the file's sum from zero too, so its rows are listed. The next step is to have the coordinator remember those deletions as hints, and to pause collection
for the first seconds of an epoch.

## Details of the design

These describe commit cb35149c.

### Resync

A copy contains every committed mutation up to its version. It is *exact* if it also equals the
primary's copy at that version. A resync first marks the copy inexact, in the group's metadata in
the store (`ReplicaMetadata`), and leaves its version alone until the end. A half-copied member
thus never passes for a newer or an identical one, also after a crash.

The primary sends its files and chunk versions in pages of up to 512 chunks and 64 files. The backup
names those that differ or that only it has. The store keeps a digest of each file's chunk versions, and a file with equal digests
is skipped after its first page. Every member remembers the last 3,072 or more changed regions of 512 chunks. The primary first compares and copies those
that have changed since the backup's last commit, so that a changed file is usually skipped too. If its digests still differ, it is listed whole. The primary looks each chunk up and copies it whole, with the version of each extent. Chunks
of references need no disk read, so that one step sends up to 8,192 references, without a pause. Live
mutations share the same ordered stream and carry the chunk's previous version. If that differs,
the backup skips a write, and a truncate leaves the cropped chunk with the version `(0, 1)`, which
matches no version that a primary issues.

The primary then sends each file's size and byte count, which the store maintains without any listing. A file that differs is copied
whole. If it still differs, the primary looks up and copies every chunk index of the file, and then compares only the size. Beyond 16 TiB it takes
the [buckets](verified-scans.md#key-directory) of 256 indexes in which either copy lists a chunk.
`seamfs status` names such a file until the next scrub. While any file differs, the resync repeats every 10 s. Then the backup becomes exact, commits begin to wait for it, and the primary
asks to add it. An old or empty disk, a new server, a drain and a member that the tail does not reach all use this path.

A *step* is one page, or copies worth 1 MiB: up to 32 chunks with inline bytes, or 8,192 references. Under client writes it takes
further inline chunks only up to 64 KiB.

| Limit, per sending target | Value |
|---|---|
| Steps in flight, without client writes or while the group cannot serve | 8 |
| The same under client writes | One per 8 MiB of uncommitted writes, from 1 to 8. Each step is followed by a pause as long as it took. |
| Minimum share | One step for every 8 MiB that clients write, with up to 32 in flight |
| Bytes queued for a resyncing peer, beyond which writes are left to a later copy | 64 MiB |
| Received bytes that are not durable, beyond which a backup stops reading | 256 MiB |

A target deletes its copy when it is neither assigned nor in sync and the group has three running
in-sync members, or four if one may lag, unless R7 protects the copy. Mutations and chunks of deleted files are skipped. A member whose map lacks the
deletion cannot serve holes for them, because it becomes a primary only through a newer map.

#### Bytes that the primary lacks

Only a truncate removes committed bytes. `CopyReconciler` therefore needs an explanation for each extent of the backup that the
primary's copy lacks:

| Explanation | Evidence | Limit |
|---|---|---|
| A later truncate dropped it | The file's `TruncateRecord`: version, size and revision of each truncate that no later one has superseded. It is part of the truncate's mutation, and of listings and copies. | 128 for each file and group. Those that dropped no bytes are evicted first. While a holder is absent it keeps the oldest 192 and the newest 64, because a copy needs only the first truncate that it missed. |
| A failover abandoned its write | The group's history: the last version of each lease epoch. A backup adopts it at the end of a resync. | The last 256 epochs with writes |
| An operator accepted a loss since the copy's version | The map | |
| The copy has missed the last mutations of formats 1 to 3, whose records do not reach back to it | None for a truncate: bytes stay if the file is unchanged, or if a chunk that the primary has had since rules out a truncate below it. Bytes of an unrecorded epoch stay if they are provably committed. | Bytes that both other replicas lost before the upgrade can be deleted, as in format 3 |

Without one the backup keeps the extent, and reports a finding. The extent is **unverified** if a mutation that the backup missed
may have replaced it: the file's last write in the group, the last evicted truncate or the migration to format 4. The mark is part of
its version, so it lasts through later copies. For the rest of the resync, the backup applies the primary's writes to
a kept chunk, although the primary's first write names no previous version.

Only a file's first group records every truncate. The primary of another group skips one if it has no state of the file, and
`FileProbe` has found no size on a streaming backup either (D7).

A finding names byte ranges. Reading a hole in them fails with `EIO`, as does reading an unverified extent. While a range reaches
beyond the primary's part of the file, `stat` and appends fail too, as under R8. A truncate ends the findings above its size.
