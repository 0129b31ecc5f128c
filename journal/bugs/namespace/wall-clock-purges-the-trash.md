# A wrong wall clock purged the whole trash

- **Found by** a review by a model, and shown on 44 servers by a tester (a model).
- **Symptom.** The managers' clocks moved two days ahead, and a file that was deleted six minutes before was purged within a second.
- **Cause.** An entry's age was the difference of two wall times, possibly of two machines.
- **Fix.** The head counts the time for which leaders have served, by their monotonic clocks, and each entry stores that count. A lost transaction or a recovery can only set it back.
- **Rejected.** Requiring the wall clock to agree as well: a clock that is set back would keep files for ever. The servers' clocks: one time source sets them all.
- **Tests.** `TrashProofTest.ClocksThatJumpAheadPurgeNothingEarly`, `ClocksThatJumpBackDelayNoExpiry`, `DeletionByALeaderWithASlowClockExpiresOnTimeUnderTheNext`.
- **Cost.** The time in which the cluster is off does not count. Entries of earlier releases have the count 0, and so get a whole period from the upgrade.
