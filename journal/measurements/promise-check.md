# Each promise against recorded calls

## Method

Six servers, three managers and up to five clients run in network namespaces on tmpfs, with the default failure timeouts. Only `replacement_timeout_s` is shortened, to 8.
All runs shared six cores of a machine with a load average of 100 to 200, so they judge safety and not latency.

- **H**: [`campaign.py`](../../docs/internals/fault-tests.md) records every call of three library clients and two mounts, and checks the history afterwards.
- **F**: `feature_campaign.py` logs the calls of nine workloads on three mounts, and checks each result against a model. Its last round empties two disks at once.
  After their repair under load it kills two other servers, and a new mount verifies everything.
- **S**: `scenarios.py` forces cases that excuse nothing.

| Promise | Source | Check |
|---|---|---|
| P1: saved bytes survive crashes and a full restart | Brief | H, F |
| P2: no byte outside a write changes | Brief | H, F |
| P3, P4: saved bytes and their size are visible on every node | Brief | H, F |
| P5: a cut-off client is never applied late | Brief | H, S `suspension`, F's killed mounts |
| No size race | Brief | F: two threads on each mount interleave records, and another mount checks each size and record |
| No boundary ping-pong | Brief | F: three mounts write 1,200 neighbouring records in turn, before the faults |
| No stale clean page | Brief | F: three mounts cache a boundary page, and two rewrite its parts |
| P6: visibility without fsync | Guarantees | H |
| P7: a loss fails fsync and close | Guarantees | H, S `suspension` and `full-disks` |
| P8: no corrupt byte | Guarantees | H, in the rounds that corrupt a disk |
| P9: no zeros and no erasure beyond the fault model | Guarantees | Only `test_disk_loss.py`, without load |
| P10: one slow or full part does not stop a survey | Guarantees | H, for progress alone |
| Two servers can be lost at once, and redundancy returns | Guarantees | F |
| Appends are atomic, and locks exclude | Guarantees | H |
| Changes of names, link counts and attributes are visible and happen once | Guarantees | F: hard links and racing `setxattr`. H: renames |
| Write-once bytes stay, and a crashed writer can repeat them | Guide | F |
| Seals hold, and the trash restores | Guide | F, S |
| Names never exceed a quota, and its usage is exact | Guide | F: 12 `mkdir` calls race for 7 names |
| A `copy` that exits with 0 equals its source | Guide | F: to a local directory, with killed runs |

Not checked: power loss, slow disks, racks, the end of a session after 120 s, `EDQUOT` for bytes under faults, `copy --follow`, and the README's rates.

## Counts

| Check | Commit | Seeds | Faults | Calls | Violations |
|---|---|---|---|---|---|
| H | 104075e8 | 4701, 4702 | 86 | 194,643 | 0 |
| H | 01ddf14b | 4720, 4721, 4730, 4731 | 121 | 169,584 | 0 |
| F | 104075e8 | 4712 (without seals), 4713 | 42 | 82,323 | 0 |
| F | 01ddf14b | 4722, 4732, 4733 | 63 | 67,648 | 0 |

H saved 4.3 GB and checked 10.0 GB of reads. F's calls include its own steps: 356 files of the size race, 400 files of stale pages, 539 write-once races, 38 killed mounts,
208 seals, 4,091 attribute changes, 1,654 link steps, 542 quota races, and 296 finished and 170 killed copies. Each of its five ping-pong files caused 0 revokes.
On 01ddf14b, all six scenarios passed once, and so did the 21 cluster tests of disk loss, page races, write-once and quotas.
F's seed 4711 waited for a misnamed counter and was stopped. Seed 4723 and one run of `suspension` were stopped without a result, to rearrange the runs.

No call of H failed with `EIO`: its 12 s absences end no session, and no other node overwrote an absent writer's unsaved bytes.
So only `suspension` exercised the loss that P5 and P7 describe. Only four faults corrupted a disk, and H killed three clients.

F fails when a rule is removed from the program. Without L1, the 1,200 records caused 1,190 revokes. In one run without C4, M11's wait and M14,
the workloads for stale pages, attributes, hard links, quotas and write-once failed within 45 s. The size race was not tried that way.

## Review of fixes and changed tests

Reading found no defect in c11e2411, cc56cd4c, 47b51467, 5c79c346 and d791465d. cc56cd4c verifies fragments against their manifests, so the stored stripes of 0.2.0 and 0.3.0
were scrubbed once: none counted as corrupt.

| Test | Change | As strict? |
|---|---|---|
| `StripePlacementTest.NearlyAllServersTakePartInARebuild` | Counts `Sum` requests instead of `Get` | Yes. Each holder in a chain reads its fragment, and the bound is the same |
| All of `StripePlacementTest` | Disks take at most 200 µs instead of 20 ms | The assertions are. Placement on jittering disks is no longer covered |
| `RepairCostTest.RestartListsNoFragmentOfACompleteFile` | Disks take at most 500 µs | The assertions are, and one is new. Files with resent fragments are no longer covered |
| `test_second_run_sends_only_changes` | Writes whole stripes | The limits are. It avoids an [open finding](../bugs/tests/open-findings.md): a conversion makes `copy` read chunks again |
| `BandTest.SurveyGetsColumnsWithoutManagersAndWithoutWaiting` | Paced to 15 MB/s | No. It now says nothing about a faster writer |
| `StripeWriteTest.RecordsOfAHotGroupTravelAsStripes` | Only the primary's link is slow | No. The holders' links no longer limit it |
| 026c92ce | Narrows three excuses | Stricter than its parent. The simulator keeps two excuses that 84aeef68 lacked |
