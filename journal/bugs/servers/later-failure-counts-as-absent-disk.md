# After a full restart, the loss of one server blocked repair and collection

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** A healthy cluster had once been restarted, and later lost one server. On four servers, repair waited for `accept-loss`. On six,
  truncated files kept 292 of 684 MB.
- **Cause.** A primary attaches the gap of its recovery (R7) to every later in-sync request. The manager recorded each member that left as a
  disk that the recovery had lacked, which retains stripes.
- **Fix.** The manager records a gap once. Every later member has been compared with that recovery.
- **Test.** `GapNamesOnlyTheDisksThatItsRecoveryLacked`.
- **Side effect.** Seed 7091765 beyond the fault model then failed with an unreferenced stripe, as did 70000991. An unfinished scrub had met a lost stripe, and
  its finding retains the file's stripes until the next scrub. The simulated operator now runs that scrub, as the manual says.
  It does so only beyond the fault model, and only if an unreferenced stripe is the sole failure.
- **Cost.** None.
