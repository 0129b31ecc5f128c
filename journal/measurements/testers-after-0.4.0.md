# What testers checked after 0.4.0

Eleven testers, all models, read the code behind the promises and forced cases on real processes. Each fixed bug has its own file, and the open ones are in [the known issues](../../docs/known-issues.md).

| Subject | Code | Finds | What held |
|---|---|---|---|
| Servers, leases and managers | b63f1d44 | 3, of which one lost a synced write | 4 recorded histories with 208,430 events, including 8 of `recover` and 6 of `accept-loss` with `salvage`; 1,752 rounds of races on three nodes |
| Mount, C API and connectors | b63f1d44 | 5 | Open files without managers; 9 unlinked files across suspensions; 1,328 locked updates under one-way partitions |
| The operator's tools | b63f1d44 | 10 | 4 inexact recoveries after 960 calls; quotas after 1,900 calls and 6 failovers |
| The fixes of Python, appends and locks | 8c209143 | 5, of which 2 were regressions and 1 a flaky test | 45,000 lock calls against the local kernel under 14 faults; reads under 34 faults |
| The fixes of `copy` | 9997cb1b | 8, of which 4 were regressions | Copies of 0.4.0 on a disk, in a cluster and in S3; 20 random histories with kills |
| The fixes of the mount | 65fa8cc3 | 6, of which 4 were regressions | 1,263 access checks beside remote changes; shutdowns during writes |
| The deletion proofs | 65fa8cc3 | 3, of which 2 were regressions | An upgrade from 0.4.0 with a drain; 4,213 records under 10 faults |
| Longer batches, polls, combining and lock probes | 27a0427b | 5, all regressions of speed or of a documented bound | 29,000 reads and 31,000 records under 34 faults; 21,000 combined writes under 15; 1,338 lock grants under 12 |
| Repair, moves between sockets, demotion and the trash | 27a0427b, 68b30055 | 1, a regression whose commit was reverted | 49,564 fsyncs and 150,939 reads under 49 faults; 1,955 appends across 720 moves between sockets. Repair's pace was not tested |
| The transport under ASan and TSan, without a cluster | b43f978d | 2 lost closes, of which 1 was a regression | `rpc_test` |
| Comparison before a deletion, `recover`, and `copy` through mounts | 68b30055 | 3, of which 1 was a regression and 2 are open | 52 drains and 13 full restarts under 17,205 synced writes and 4,919 truncates. The tests that those fixes had changed were as strict, but for one lost case, which is restored |

The recorded histories omit mounts, certificates, copies, reservations and power losses. No tester has seen the corrections of these finds, or the fixes of the operator's tools other than the trash's lists.
