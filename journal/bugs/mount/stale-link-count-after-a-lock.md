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
  The lock waits for the reply, so a slow leading manager limits a loop of locks. With the leader paused for 100 ms
  at a time, a loop of lock, write and unlock fell from 80 to 15 rounds per second. When the managers are absent, a client's locks stall once for up to 2 s.
- **Second find.** A reviewer, a model, still lost one increment in two of five runs on a loaded machine: replies took longer than the
  timeout of 250 ms. After a lock, the timeout is now 2 s from the first unanswered request. Test: `LinkCountAfterALockWaitsForAStalledManager`.
  It [applies only to attribute queries](lock-makes-fstat-fail-without-managers.md). Cost: each new stall of the managers delays locks, and
  `fstat` of all that client's open files, again. With the leader paused for 1 s at a time, a loop of write and `fstat` beside a loop
  of locks on other files fell from 36 to 3 rounds per second. Reads, writes and appends kept their rate.
- **Still open.** If no manager answers for 2 s, `fstat` returns the last known inode. Only the managers know of an `unlink`, and
  locks and `fstat` must work without them, so a longer timeout would only narrow the window.
  `LinkCountAfterALockIsCurrentWithoutAManager` is expected to fail. A comparison of `stat` with `fstat` is not affected.

Ended by [revocable inode leases](../../decisions/revocable-inode-leases.md): a lock now waits until its inode is confirmed.
`LockWaitsUntilAManagerConfirmsItsFile` replaces the expected failure.
