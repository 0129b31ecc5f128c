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
