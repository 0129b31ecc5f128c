# A handover lost the finding that replicas differ

- **Found by** an independent tester of the core, a model. No release had the bug.
- **Symptom.** A group's preferred primary kept bytes in its resync and logged the difference. It then took over, and `seamfs status`
  exited with 0.
- **Cause.** Only the old primary recorded the finding. It sent its findings once for each stream, up to 100 ms after the resync.
  The handover came first, and the new primary's empty list replaced the others.
- **Fix.** The backup stores the finding itself, and each member names its findings when it is attached. The primary adopts them unless
  it resyncs that member, and sends its list again whenever that grows.
- **The same mistake elsewhere.** A scrub cleared the finding for good while the member that differs was down or still in its resync.
  It now keeps the finding during the resync, and a member that was down restores it on its return.
- **Test.** `FindingOutlasts*` and `EveryMemberStoresTheFindingOfAResync`.
- **Cost.** An attachment takes one more message for each finding.
  A member that missed the end of a scrub can restore a cleared finding until the next scrub.
