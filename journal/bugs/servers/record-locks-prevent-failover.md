# Record locks turned one restart into endless failovers

- **Found by** two testers (models).
- **Symptom.** With 32,000 locks on one file, each new primary missed its heartbeats while it took the clients' reports, and was marked down in turn.
- **Cause.** A file's locks were an unsorted vector, which each reported lock scanned twice under the runtime lock. A request at the session's limit also copied it.
- **Fix.** The locks are ordered by owner and offset, and indexed by range for each kind and mode with the leases' `IntervalIndex`. A change is planned before it is applied, so the limit needs no copy.
- **Test.** `LockTableTest.RestoresTheRecordLocksOfASurvey` restores 400,000 locks, in 0.5 s. The old table would need 10^11 comparisons. Both testers' scripts pass.
- **Left.** A waiting request still lists all locks that overlap it at each heartbeat, so many waiters for a whole file cost waiters times locks.
