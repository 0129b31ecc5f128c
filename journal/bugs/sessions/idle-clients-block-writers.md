# Idle clients that each miss one server block all writers

- **Found by** an independent tester of the [fix for missed servers](writer-misses-half-of-the-servers.md), a model.
- **Symptom.** Three clients had a file open for reading, and each missed a different one of three servers. All 48 writes of a client
  without a fault still waited after 80 s. Before that fix they took 10 s. Status named two of the links, but not the one that blocked.
- **Cause.** All groups move to the server that the third client misses. Its grace period waits for that client, which
  `ReachabilityTable::is_unresponsive` no longer selects. The manager does not know that a suspension would hide no write.
- **Failed attempt.** The manager suspended an overdue session whose last renewal had reported no unsaved bytes. The writer then
  continued. But the new primary does not know a suspended session's locks, so an unrelated lock request ended the session of an idle
  lock holder, which `IdleLockHoldersThatEachMissOneServerKeepTheirSessions` shows. The client can also accept a write after that
  renewal, and the suspension would hide it (P6).
- **State.** Fixed by [forwarding](../../decisions/forwarding.md).
- **Test.** `IdleClientsThatEachMissOneServerBlockNoWriter`.
