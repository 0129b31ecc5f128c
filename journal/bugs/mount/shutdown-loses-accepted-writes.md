# Shutdown lost accepted writes and kept locks

Found by testers (models), on b63f1d44.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| SIGTERM lost writes that had returned, in 8 of 24 rounds, and the mount exited with 0 | A write that waited for cache space or a lease entered the cache after the sync of its handle's close had begun. Any `close` beside a waiting write had that race | A close stops its handle's waiting writes. They fail with `EIO`, and none of their bytes is cached | `DisconnectTest.WriteThatWaits*` |
| A disconnect with 24,000 locked files took 82 to 100 s, and lost 30 of the last 200 records | `HeldLocks::has_locks` scanned all holdings for each file, under the runtime lock | An index by inode | `DisconnectTest.WorkIsLinearInTheCountOfLockedFiles`. It fails with the old scan if that counts each holding |
| After `umount -f`, the process never exited and kept its locks | The disconnect followed libfuse's loop, which joins a worker that waits for a lock | The first `ENODEV` from /dev/fuse starts the disconnect | `test_forced_unmount_beside_a_lock_waiter_saves_and_unlocks` |
| A mount exited with 0 after a loss whose file was closed | Only the handles that were open at the end counted | `LossRecord` keeps the first `EIO` of a writable handle's close | `test_mount_that_has_lost_a_write_exits_with_an_error` |
| It still did after a write-once conflict | That close fails with `EPERM` | `LossRecord` keeps that too | `test_closed_write_once_conflict_is_a_loss` |
| A mount that had only read exited with 1 after its session had ended | The disconnect counted the close of a read-only handle | That counts only if the handle has inherited a loss | `test_reader_of_an_ended_session_is_no_loss` |

- **Rejected.** Letting the close wait for the handle's writes. One that waits for a dead node's lease would use up the 30 s, after which the session is left to expire with its locks.
- **Cost.** One allocation for each handle. A writable handle of an ended session makes the exit status 1 even if all its bytes were saved, as its `close` fails too.
