# Collecting stripes without slowing a survey

A stripe is immutable, so overwrites, truncates and dead writers leave bytes that nothing refers to. Only
the groups know which. Asking them about one stripe costs a manifest read and a request for each of up to 32
chunks: 0.6 ms of server CPU in an `-O1` build, against about 15 ms to write and read it. A survey has
millions of stripes and almost no garbage, while a churning set must be checked every few seconds.

## Safety

`tests/models/test_stripe_collection_rules.py` checks S5 and S6 in 96,893 states with the cleaner and 40,939
with two groups. Each of eight removed rules gives a counterexample of at most seven steps. The scenario
tests run nine such cases on the real code, with and without the rule.

The first form of S5 trusted any serving group. Review found three ways in which that breaks P9.

- After an accepted loss, a group answers "no reference" for every stripe that it has forgotten.
- A group that recovers from two undetectably old disks lacks references that the third disk has. R7 keeps
  that disk's copy, but its fragments would be gone when it returns. Keeping every stripe of a gap would
  leak after each power loss, so a gap now names its absent disks, and the manager removes each one that reports.
- A replacement is a write, so it would make `accept-loss` prefer the recovered history to that disk's. The
  cleaner waits until the group has had another write. Repair does not wait, because that would leave
  stripes short of parity after one lost disk and a power loss. If it has rewritten a stripe, `accept-loss`
  therefore gives up the returning disk's last writes, which read as `EIO`. This case is open.

## Pacing

| Option | Result |
|---|---|
| A fixed rate | Calculated: 10 checks a second need 28 hours for a million stripes. The churn below needs 800. |
| Checks in proportion to writes | Calculated: 10 to 20 for each new stripe, which is 40% to 80% more CPU for a survey. |
| Hints from the primaries when a reference dies | Not built. They miss dead writers and are lost at a failover, so a sweep is needed too. They would find isolated garbage much sooner. |
| A sample, with credit for garbage found | Chosen. |

`bench/churn.py`: 6 servers on tmpfs, 4 + 2, 50 MB/s, 3 to 4 GB live, a writer killed every 10 s, on a busy
machine. One run each; the second changed two things, whose separate gains we did not measure.

| Policy | Stored bytes over live bytes and parity |
|---|---|
| 24 checks for each dead stripe; all of the next 128 stripes after a find | 1.25 to 1.38 |
| 48 checks; the 128 end when the credit does | 1.10 to 1.19, except for the peaks below |

The first policy was slowest just after a small find: it spent 13 s on 128 live stripes at the idle rate.

Two peaks remained. One sample had 1.29 right after 0.4 GB were dropped. Six in a row had 1.28 to 1.38 and then
fell by one file's size without any collection. That matches a deleted file that a killed writer still had
open, which exists until the session ends after 120 s.

The cleaner rewrote 0.46 bytes for each saved byte. The segment files took 1.8 to 3.4 times the live bytes
and parity, because the store compacts lazily while its disk is mostly free.

## Cost for a survey

Sweeping 3 GB of live stripes took 0.07 cores: 2.2% of the servers' CPU in a survey paced at 300 MB/s. That
cost does not grow with the survey's rate. Stripes that writers abandon are garbage and earn credit. On an
overloaded machine they were 14% of all stripes, and their collection added 12% to the servers' CPU.
Since writers narrow a stripe less eagerly, the same survey leaves no garbage in the sample: 101 checks in 10 s.

## Details of the design

These describe commit cb35149c.

### Collection

A file's tombstone deletes its fragments at once. Overwrites, truncates and writers that die leave dead bytes
in stripes. Primaries report the stripes that lose references, for 5 minutes also to a new coordinator, and the maintainer **sweeps** a sample of the others.
A member checks each of these stripes 3 s after it was listed.

1. It reads the stripe's manifest and asks the primary of each extent to **close** the stripe. From then on
   that primary refuses references to it and to the writer's earlier stripes. It answers with the
   references that it has, once the chunk's writes are committed. Every later primary refuses the stripe
   too, because its lease epoch is above the manifest's revision.
2. If the primaries have no reference, it asks the groups' other holders, because 0.2.0 can have left a primary without a chunk.
   The stripe is deleted if they have none either. A holder that is down is skipped, unless the file has no [spans](spans.md#spans) and
   no scrub has found the group's replicas equal. It then delays this step and the next until it returns or is out.
3. For a partly dead stripe, the **cleaner** writes the live bytes as a new stripe. Each primary replaces
   the references that still name the old stripe, which is then checked again. The stripes that are kept
   have at most 8% as many dead bytes as live ones, plus 64 MiB for each set.

Small overwrites can leave a million references to one stripe. A primary therefore examines at most 4,096 extents for each request to
close or replace, at its store's rate for fragmented chunks, and the member continues where it ended. Beyond 2,048 references the
member keeps only one for each stored extent, and the live bytes go inline.

The 3 s only spare writers a second attempt; no time is part of the safety argument.

The sweep checks 10 stripes a second for 20 members, in a rotating sample of at least one in 64. It takes 26 minutes for a million
stripes, and an unreported dead stripe may wait for 64 sweeps. Each dead or narrow stripe that it finds adds its 32
neighbors and 16 further samples. `stored_bytes` falls at once. The file system gets
the space back when the store compacts a segment, which on a half-empty disk waits until half of it is dead.

A stripe is kept whole, and counts in `retained_stripes_total`, while a missing disk or a backup may refer to it (P9):

| Case | Stripes that are kept | Until the file is deleted, or |
|---|---|---|
| A group has an [accepted loss](disk-evidence.md#missing-and-old-disks) | Those written before the loss | The file is truncated below them |
| All members of a group stopped, and it recovered without one of their disks | Those written under the last primary that had writes | Clients overwrite or truncate their bytes under one primary, that disk returns, or `seamfs accept-loss` runs while no group waits |
| Only a backup has a reference | The one that it refers to | Those bytes are overwritten |
| A scrub or a resync has a [finding](verified-scans.md#scrub) that covers the file | Those with an extent in that group | A scrub finds the replicas equal |

If a kept stripe is undecodable and [was never acknowledged](../bugs/stripes/corrupt-fragments-of-a-retained-stripe.md), repair deletes its corrupt fragments.

The other metrics are `checked_stripes_total`, `collected_stripes_total`, `collected_stripe_bytes_total`
and `rewritten_stripe_bytes_total`. `bench/churn.py` measures the stored bytes under overwrites.

The cleaner does not merge stripes, so a remainder of a few records has a smaller k and more parity per
byte. While a member of the set is down and not yet out, it rewrites only stripes that are over half dead. A drained disk may keep dead fragments.

Rewrites may use a disk's space down to a quarter of its [margin](../../docs/internals/space.md), and those of small remainders even more. While
a nearly full set collects, its writers wait instead of replicating their batches or failing with `ENOSPC`.
