# A refused read lock downgraded the caller's write lock

- **Found by:** an independent tester of request histories, a model.
- **Symptom:** during a failover, a read lock on a whole file failed with `EAGAIN`. Another node could then read-lock a record that the caller had write-locked.
- **Cause:** the report to the new primary treats an unanswered downgrade as done. A request that also needed further bytes could still be refused or interrupted afterwards.
- **Fix:** such a request first acquires the further bytes with `keeps_exclusive`, which reduces nothing. The downgrade follows, has no conflict and cannot be cancelled. The limit on locks refuses only a request that raises the count, so it does not refuse that downgrade, nor an unlock of a whole file.
- **Test:** `ClientLockTest.DowngradeThatIsRefusedDuringAFailoverChangesNothing`.
- **Cost:** one protocol field, and a second round trip for a request that both acquires and downgrades. A server of version 0.2.0 downgrades in the first step. If that reply is lost and another node locks the bytes, the two reports conflict and the later one is rejected.
