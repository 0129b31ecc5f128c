# A deleted lock file has two holders

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Four processes on two mounts used a lock file that its holder deletes: open, `flock`, start again if `st_nlink` is 0.
  Only 249 of 400 saved increments of a counter survived.
- **Cause.** The client caches inodes for 1 s, and a lock did not end that. `fstat` returned `st_nlink` 1 after another node's `unlink`.
  The mode, owner and times of every open file were stale in the same way, also in `seamfs_fstat`.
- **Fix.** A lock or lock test makes all cached inodes stale. So are the replies to requests that were sent before it, which would otherwise
  refill the cache. All 400 increments survive.
- **Other caches.** The kernel caches no names and no attributes of regular files. The manager delays a change until the inode leases
  on it have ended. The kernel keeps the attributes of a directory for 1 s, which a lock does not change. Python has no locks.
- **Tests.** `LinkCountAfterALockIncludesAnEarlierUnlink`, `LockRefreshesTheAttributesOfOtherFiles` and
  `ReplyThatALockOvertakesIsNotReused` fail without the fix.
- **Cost.** Each lock on a mount sends one request to the manager, beside its size query. In the library, the next `fstat` or path
  lookup does. The internal lock of an append sends none.
  The lock waits for the reply for up to 250 ms, so a slow leading manager limits a loop of locks. With the leader paused for 100 ms
  at a time, a loop of lock, write and unlock fell from 80 to 15 rounds per second. Absent managers cost each file one wait of 250 ms, as before.
- **Still open.** If no manager answers within 250 ms, `fstat` returns the last known inode. Only the managers know of an `unlink`, and
  locks and `fstat` must work without them, so a longer timeout would only narrow the window.
  `LinkCountAfterALockIsCurrentWithoutAManager` is expected to fail. A comparison of `stat` with `fstat` is not affected.
