# Making 100,000 seeds pass in each mode

The [sweep of f82c94a](fleet-spans.md#the-seed-sweep-of-f82c94a) left about one failure in 15,000 seeds within the fault
model and one in 3,600 beyond it. At those rates each finding costs core-hours, so the cost of a seed came first.

## The cost of a seed

The guess was that data generation, checksums or idle periods dominate. The profile is flat instead: no function of ours has
over 2.3%, `malloc` and `free` have 14% together, and the history checker 5%. A seed sends about 20,000 messages, a third of
them heartbeats.

| Change | Effect, in CPU time on a shared machine |
|---|---|
| jemalloc, mimalloc or tcmalloc alone, preloaded | None above the noise of the load, which was 40% |
| Clang with profile-guided optimization, ThinLTO and jemalloc, instead of GCC with `-O2` | 0.13 s instead of 0.20 s for each seed, with 10% fewer messages. The build costs as much as 10,000 seeds. |
| The check of holes caches truncations and tries the newest first | 5 s instead of 59 s or more for one history with 5,000 calls |

Some of the timeouts that looked like livelocks were that check, or a wall-clock limit on a loaded machine. The limit now
counts CPU time.

## Errors of the product

| Seed | Symptom | Cause | Test |
|---|---|---|---|
| 12020641 | fsync waits 25 s | Four servers leave a stripe no spare. A client that could not reach one waited for five timeouts before it wrote inline. It now waits for one, and writes inline for 10 s. | `WriterWithoutASpareForASilentMember…` |
| 12044958 | A client without managers is suspended | A round of keepalives that ran out of untried servers drew the same ones again | `KeepaliveTargetsTest` |
| 21017182, 21020767, with `--fault-rate 4` | The same | Only two rounds fitted into a session timeout, and servers restarted before they relayed them. There are now six. | `SessionSurvivesTheLossOfThreeRounds` |

## Errors of the harness

| Seed | Cause |
|---|---|
| 12058465, 12071373 | An old disk counted as detectable by the map's commit point. The leader keeps that in memory for up to 5 s, and had lost power. |
| 12028318 | An old copy of a disk had taken new writes, so neither copy was the newest for all groups. The operator mounted one that was undetectably old for another group, which then stopped as R7 requires. |
| 12021421 | The final read began 0.4 s after a drained server had started with the only fragments |
| 12026420 | The backup file was copied from a blank cluster that had just formatted itself. The refusal was right. |
| 12033509, 12055523 | The sweep checks 25 stripes a second, and the checker allowed 15 s for up to 1,000 |
| 12032751 | The client's only relay to the managers was overloaded, and did not read its connection |

These were diagnosed from traces. The fixes change the events, so the seeds themselves prove nothing afterwards.

For the last one, the server could report the sessions that it does not read as live. But the overload may consist of
requests that wait for a dead client, which would then never be suspended. A suspension loses no saved byte, so the
checker now accepts this one.

## Excuses that were too wide

The simulated operator ran `accept-loss` within the fault model whenever repair waited for a replaced disk (S6). The guess
was that only a drain causes this. Without the excuse, seed 21021602 showed a second case. Two servers had returned after
their fragments were rebuilt, so that every server held a fragment of a stripe that still lacked one. A duplicate is deleted
only from a complete stripe, which leaves a rewrite, and S6 forbids that. Both rules protect against losses that were
reproduced, so they stay, and the guarantees now name the case. The operator cancels drains, and adds a server only if the
checker finds such a stripe itself.

No search disabled P7, and the first attempt found no failure in 100 s. A superseded write is overwritten by definition, so the
history is linearizable whether fsync reports the loss or not. The checker now takes the primary's reply from the wire, and one
seed in seven fails without the rule.

## Searches for a failure without a rule

| Rule | Seeds for each failure | Seeds of 100 that fail in the scripted scenario |
|---|---|---|
| `L3.version` | 1,200 | 99 |
| L8 | 1,200 | It had a script already |
| R2 | Under three failures in 200 s | 99 |
| M1 | 330 | 59 |
| L6 | 240 | 100 |
| R3 | 200 | 100 |
| R7 | 200 or more | One fixed seed |

Three of these searches started at a recorded seed, which the next commit invalidated. Eight times as many calls or four times as
many faults gave at most 2 failures in 100 seeds, each at twice the cost. The scripts take under a second, and the searches remain
under `ctest -C long`. M1 is rare because any message before the lookup makes the resumed manager start a transaction, and resign.

## Later findings

| Seed | Error of | Cause |
|---|---|---|
| Every seed with a metadata loss | Product | For 15 minutes, inode leases shared an error code with the recovery, whose command then hung |
| 21047195 | Checker | A call in progress at a disconnect may find its unlinked file deleted. The first excuse covered every lost session, and a second reader refused it. |
| 21091829 | Checker | A write could not be flushed between two losses of contact, and was hidden in both |
| 21111551 | Operator | It kept a disk mounted whose fragment was only a duplicate |

Running the scripted scenarios with 11 other cluster seeds showed nine that passed by their seed. Three of them now use disks on which
no fragment is hedged. `RebuildLeavesSpaceForWrites`, `ConcurrentReplacementsInOneChunkAllSucceed`, `ReaderThatIsBehindOverlapsItsBatches`
and `HeaderScanIsServedByReadAheadAndStaysCoherent` still fail for one seed in 12 to 20.

## The sweep of bde85a0

Seeds 30,000,001 to 30,100,000 ran in each mode. Five failed, so the goal is missed. None lost a saved byte.

| Mode | Seed | Failure | Cause | State |
|---|---|---|---|---|
| Default | 30054103 | A lock is refused | Checker. The conflicting lock had been granted, and then cancelled by a client that could not say so. | Fixed |
| Default | 30076735 | A read misses an unsaved write | See below | [Fixed](../bugs/sessions/returned-client-hidden.md) |
| Beyond | 30030479, 30068575 | A referenced stripe is gone | Checker. A loss was accepted from the old copy of a stopped server. Only the first seed was traced. | Fixed |
| Beyond | 30053150 | No full replication | Product. A returned disk got the watermark of its replacement, and counted as outdated for good. | Fixed |

In 30076735 a primary learned that a suspension had begun, and was then cut off from the managers for 13 s. The client returned
meanwhile. For 3.7 s that primary still treated it as suspended: the client's calls waited, and other nodes read the saved bytes
instead of its unsaved ones. That violates P6, since the client was in contact. The primary could make those reads wait once it
hears the client, but they would then wait for as long as it lacks a manager, against P10. Neither promise has been narrowed
in the checker.
