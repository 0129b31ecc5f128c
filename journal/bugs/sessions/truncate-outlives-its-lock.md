# A pending truncate outlived its caller's lock

- **Found by** an independent tester of the core, a model, for a queued truncate. A developer, a model, showed it for a running
  one in the simulator.
- **Symptom.** A lock holder was cut off or evicted inside `ftruncate`. Another node got the lock and saved a record, which the
  truncate then erased.
- **Cause.** The manager checked for revoked locks only when a truncate arrived, and it could then wait behind another one. A running
  truncate also continued after its session had ended, while the next holder wrote under a lease whose revoke had not arrived.
- **Fix.** The manager neither revokes a session's locks nor ends it while its truncate is queued or running. An expiring session is
  suspended first, because the truncate may need its leases. Its queued truncates fail, as before.
- **Rejected.** Cancelling a truncation that is still freezing. Clients have by then dropped refused bytes beyond the new size.
- **Tests.** `QueuedTruncationPrecedesTheRevocationOfLocks` and `RunningTruncationPrecedesTheEndOfItsSession` lose the record without
  the rule `L12.truncation`. `TruncationGetsTheLeasesOfItsExpiringSession` covers the suspension.
- **Cost.** The next holder, and an eviction, wait for that truncate.
- **The same mistake elsewhere.** The session of a client of 0.2.0 was never suspended, and `CloseSession` ended any session at once.
  Every expiring session can now be suspended, and one that is closed during its truncate expires instead:
  `OldClientTest.RunningTruncationPrecedesTheEndOfItsSession`.
- **During an upgrade.** Servers of 0.2.0 know no suspension, so the session ended beside its truncate. Until format 3 is enabled, the
  manager now cancels a freezing truncation whose callers have all expired, and primaries do not tell clients to drop refused bytes.
  After the freeze, no lease allows a write that the truncation could erase. `TruncationOfAnEndedSessionErasesNoLaterWrite` loses
  the record without the rule `L12.cancel`.
- **Limit.** A leading manager that runs 0.2.0 still has the bug. `OldManagerTest.TruncationOfAnEndedSessionErasesNoLaterWrite` is
  expected to fail. The simulator cannot run 0.2.0, so the test disables `L12.cancel` instead.

**Since 0.4.0** [no older node can join](../../decisions/no-mixed-versions.md), so the cases that needed one have ended.
