# Independent review of the checkers and of the changed tests

The review read both checkers' code, forged histories for each excuse, and repeated the known failures on d62d1d6.

## Excuses that were loose

| Checker | What passed | Now |
|---|---|---|
| Simulator | After a failed append: any file size, and its bytes at any offset | Between the least and the greatest possible size, plus its length |
| Simulator | A server with bit rot stopped at any time, and the runner then erased its disk | No excuse. 1,000 seeds with only bit rot pass |
| Simulator | With a 3 s session timeout (half of the seeds), an expiry after a contact loss of 1 ms, or after stalls of 100 ms | The time to reconnect is at most twice the fault. Only stalls of 2 s count |
| Simulator | `ENOENT` from any unlink, so also one that was applied twice | Only after another unlink |
| Simulator | `ESTALE` for the life of a handle whose open overlapped an unlink | Only from the open |
| Simulator | An immediate timeout; `EINTR` without a cancellation; `EAGAIN` from a blocking lock; any refusal after a cancelled lock | Rejected |
| Simulator | The runner ran `accept-loss` also when its status request had got no answer | It repeats the request |
| Both | `ENOSPC` from a size query | Rejected |
| Campaign | `EIO` an hour after the fault, on a handle that had read since | Rejected |
| Campaign | One server exit per corruption, at any time and for any reason | No excuse. 50 corruptions, with 23 index rebuilds, caused no exit |
| Campaign | A mount that crashed during an outage; a seed that ended early | Both fail |
| etcd model | No recovery, if an abandoned skip had led at any time | Only if a disk still has it at the end: 4 of 40,000 seeds |

**The earliest expiry.** The bound was wrong and the product right. A client that loses the managers sends its first
keepalive after two renewal intervals. If it loses the servers just before that, the manager has heard nothing for
the whole timeout at `session_timeout` less 2 s. The extra second now needs such an earlier fault.

## Excuses that remain wide

- One full disk excuses `ENOSPC` on all clients. That is the documented behaviour, but P10 asks for more.
- The campaign accepts every 50 ms timeout of `seamfs_pread_wait`. Only its final read and the simulator check liveness.
- The 4 etcd seeds keep every copy and refuse service. No test runs `seamfs recover` on that state.
- After `accept-loss`, fstat can return a size below the saved end (8 of 60 seeds). Reads past it fail with `EIO`.

## Later changes

| Test | What passed | Now |
|---|---|---|
| `SlowResourceTest` | With a link at a third of its rate: three times the healthy latency, and no note for a slow sender | Twice the latency, as for every fault, and a note |
| `metadata_loss` | Any server that exited with `EEXIST` was restarted, and other exits were ignored | An exit needs `EEXIST` and an earlier start on blank disks: 2 in 1,000 seeds |
| `metadata_loss` | Any demand for `--accept-loss` was followed | It needs blank disks, or a backup file after an earlier recovery: 12 in 1,000 seeds |

`mount_calls.py` still repeats a call after `ESTALE`, but only one that the mount cannot inspect, as docs/mount.md tells programs to.
Each attempt can lose a new race, so a lower limit than 100 would fail by timing.

## Product faults found

- **fstat failed with `ESTALE`** on a mount after another node's truncate, while the managers were absent for 2.5 s.
  The mount lowers a size through a lookup in its root directory, whose attributes waited for a manager.
- **An open succeeded on a deleted file** if its declaration was repeated after a reconnect.
- **fstat of an unlinked file gave `ESTALE` instead of `EIO`** if the session expired meanwhile.
- **An upgrade with one unmounted disk on every server did not recover once they were mounted.** The planner had moved
  groups to the blank directories, and mounting hid two of their copies. Stopping the moves was not enough: 6 of 24 new
  groups were created there too. It now does neither while a group waits for its disks. The test has that case again.

## Changed tests

The tests that were changed or deleted between 1d108aa and 09b066a are as strict as before, or follow an intended change.
`RefusesSegmentsWithoutIndex` became `DamagedFilesTest`. The exception was the upgrade test above.

## A campaign whose disks fill

An earlier run gave 45,748 reports. Its logs were not available. With 600 MiB disks, `cp` for an old disk failed, the run
ended without a final read, and the checker gave 5,533 reports. 5,273 were about appends, whose offsets come from the final
read. With the full disk entered as a fault, only the missing final reads and exits remained of the others. The checker now
reports one missing final read per file. With 400 MiB disks that filled during 40 faults, and a final read, the only
violation besides `ENOSPC` and its lost unsaved writes was the fstat above.
