# Independent audit of 0.3.0

The auditor wrote none of the product. It read the new mechanisms and the changed tests since 9ad342d, extended the fault
campaign, and ran the reproducers of earlier faults. The machine had 32 cores and a load average of 50 to 300.
No recorded history had a wrong byte, a wrong size or a lost saved write.

## Coverage

The recorder had no thread aimed at the hole cache (C8) or the inode leases (M11), and never called `fallocate` or `stat`. It now has both.
Breakpoints in one of five recorders counted 70 hole snapshots and 32 prefetched files in 80 s.

Random simulator seeds do not prefetch directories. So a separate program, which is not in the tree, made one call at a time on
two library clients and two mounts and compared with an exact model. It changed, renamed and deleted files just before their
visit. On 16ce613, 21,330 reads near a writer's end, 3,687 `stat` calls and 2,691 reads of small files were right.

## Campaigns

Before the last code changes, seven runs with 251 faults gave three reports:

| Seed | Report | Cause | Change |
|---|---|---|---|
| 405 | A connect failed with `ECONNREFUSED` although one manager ran | Product: it returned the last manager's error | 426e9ec |
| 403 | A size below the end of the caller's write | Checker: that write had failed with `ENOSPC` | Only accepted writes count |
| 1 | A connect timed out 11.3 s after two managers had restarted | etcd's cold start took that long at load 200, against the checker's 6.5 s. One member waited 5 s to start, for a reason that the logs do not show | **A wider excuse**: `seamfs status` must find no service either |

On 16ce613, seeds 411 to 414 had 323 faults, 672,558 calls, 8.9 GB saved and 18.8 GB read, without a violation. Six fsyncs failed
with `EIO`, on clients that had lost contact for 12 s. Seed 415 passed on af45af1. The six scripted scenarios and the three tests of
the rolling upgrade from 0.2.0 passed on 16ce613.

**Full disks.** An earlier run with 45,748 reports has [a probable explanation](../bugs/tests/excuse-review.md#a-campaign-whose-disks-fill): it ended without
a final read, so no append had an offset. Its logs are lost. `--fill-disks` now repeats the condition with a final read. In seed 414
all disks filled six times, 415 calls failed with `ENOSPC`, and there was no violation. That option shrinks the disks step by step. In a variant,
seed 406, the workload alone filled them twice and they stayed full for 40 s, also without a violation.

## Separate machines

Commit 27b7dc4 ran on machines of one vCPU: 8 servers, 3 managers and 8 clients, four of them on mounts. 82,812 calls saved 1.06 GB
and read 2.41 GB. No call failed, except short timeouts of `seamfs_pread_wait`.

| Fault | Longest fsync of a connected client |
|---|---|
| Power loss of a server | 0.1 s |
| A disk at 10 operations/s, and power loss of a manager that did not lead | 1.0 s |
| Two clients cut off for 15 s | 0.1 s |
| Power loss of all servers and managers for 5 s | 9.7 s |
| A server cut off; another in one direction | 0.7 s |
| A slow link and disk, and power loss of two clients | 0.1 s |
| All managers cut off for 13 s | 0.1 s |
| Power loss of two servers | 1.1 s |

All servers and managers lost power again before the final read. The history passes with a clock tolerance of 100 ms, and needs
no excuse but the two dead clients. At 20 ms it gives 129 reports, because the clocks differed by up to 49 ms: some reads
end 36 ms before the write that they return begins. With each client's offset, estimated from lock handovers, it passes at 2 ms.

## Reproducers

74 unchanged runs on 16ce613: 71 pass.

| Failure | Result |
|---|---|
| `overload_collapse` | One demotion among uniformly slow disks, at load 167; the rate held. 20 further runs, 12 of them on af45af1, had none. The failed run kept no log, so **the cause is unknown** |
| `mount_faults` | 10 cases, which fail on 0.2.0 too. Six asynchronous reads and splices miss another node's growth without a `stat`. Two `RWF_APPEND` through io_uring land at a stale size: in a hole, and beyond another node's truncate. Two need `MAP_SHARED` |
| `mount_checks` | Two checks need `MAP_SHARED` of a file that is not sealed |

| No longer applies | Reason | Adapted copy |
|---|---|---|
| `scattered_bad_sectors` | Six servers now use 3+2 | Passes |
| `restart_hides_lost_stripes` | Its damage causes no reported loss. Running servers even repair damage to all six | Passes, with a restart before the scrub |
| `two_members` 1 and 2 | The remedy is now `accept-loss`, and in case 2 `salvage` | Passes. Case 2 verifies the 2,000 records that the last disk had |
| `all_etcd_lost` | The remedy is now `seamfs recover` | Passes |
| `wire_version` | It expects a refusal of protocol version 2, which is now current | |
| `format_versions` | It edits etcd's head record, whose checksum then fails | |

`large_namespace` and `pip_install` passed on earlier commits of 0.3.0 and were not repeated. `wrong_file_layout` and the four
patches need a modified build, and were not run.

## Changed tests

| Change | Verdict |
|---|---|
| `ESTALE` for any call of a lost session on an unlinked file | Had no end in time. Narrowed in 19e6f3a |
| A size may omit refused bytes | Bounded by client, file and settle time. Its 2 s minimum counts only from the file's first refusal |
| A write stays hidden over consecutive contact losses; 1% drift of the hard timeout | Bounded |
| The timeout for unreferenced stripes grows with their count; a seed's limit is CPU time; the final read's is per call | Bounded |
| Seven rule searches run only with `ctest -C long` | Each has a scripted scenario |
| Index members may hold under a sixth of the mean fragment count | Follows the design, and adds a lower bound for the others |
| A lagging batch reader needs 75% prefetch hits, instead of few waits | Detects absent read-ahead, but no longer bounds the waits |
| Repair under load needs 0.9 of one disk's rate, instead of half its idle rate | Follows the design. The survey's share is 0.9 again |
| Slow targets with the default layout | Added cases. Inline writes have only factors 30 and 100 at 0.35 of the peak |
| The simulated operator cancels drains or adds a server when duplicates block a repair | Stricter than `accept-loss`. But full redundancy can need an operator within the fault model |

One suspicion was wrong: the cached end of a file checks only one group's renewal, but no group drops a lease before all have fenced the session (L5).
