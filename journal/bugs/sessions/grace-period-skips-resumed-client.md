# A new primary did not wait for a client that had resumed

- **Found by** an independent tester of the core, a model.
- **Symptom.** Two sessions held leases on the same bytes. An older write overwrote a saved record, and both fsync calls succeeded.
- **Cause.** A server that had missed the managers for 2 s learned from one snapshot that a session had been suspended and had resumed, and that
  it now led a group. It applied the suspension to the new group, which ended the wait for leases that the old primary had granted since.
- **Fix.** A group ignores the suspensions of the update that creates it. Its grace period already omits sessions that are still suspended.
- **Test.** `SuspensionTest.NewPrimaryAwaitsAClientThatResumedWithinItsSnapshot`.
- **Cost.** None.
