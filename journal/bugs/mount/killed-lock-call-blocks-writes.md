# A killed lock call blocked its file while the managers were absent

- **Found by** an independent tester, a model, from reading the [inode leases](../../decisions/revocable-inode-leases.md).
- **Symptom.** Without managers, a process asks for a lock, waits, and is killed, as by `timeout`. Every later `write` to that file on that
  mount then waits for the managers, against P10.
- **Cause.** A granted lock waits for a manager to confirm its inode, and nothing ended that wait. The mount abandons a killed caller's
  request, and orders the file's later changes, `fsync` and `close` behind it.
- **Fix.** An abandoned request takes its grant unconfirmed. Nobody sees the result, and the process's `close` then unlocks.
- **Rejected.** Ordering nothing behind lock requests: one that starts after its process's `close` would leave a lock without an owner.
  Failing with `EINTR` at any signal: the grant would have to be undone, and it may have replaced an earlier lock of that owner.
- **Test.** `test_killed_lock_call_blocks_no_write_without_managers`, with both nonblocking calls and a waiter that gets its grant during the outage.
- **Limit.** After the grant, a signal that the process handles does not end the wait.
