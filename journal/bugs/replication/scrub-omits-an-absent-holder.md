# A scrub of three copies counted as a scrub of all

- **Found by** reading, and then forced in the simulator.
- **Symptom.** A backup is in maintenance with the only copy of a chunk, and a drain gives the group a fourth holder. A scrub of the three
  others cleared the finding, so the chunk read as zeros. It also set `has_compared_all_replicas`, so the collector deleted the chunk's stripe.
- **Cause.** The scrub compared its pages with the number of replicas and of attached backups, and not with the holders.
- **Fix.** A holder that is neither attached nor out counts as skipped.
- **Wrong guess.** That the flag must be reset when the membership changes. A new member gets its bytes from a resync, which reports
  what it keeps, and the collector never waits for a disk that is out or no holder.
- **Tests.** `FindingOutlastsAScrubOfThreeOtherHolders` and `ScrubOfThreeOtherHoldersDoesNotVerifyAnAbsentBackup`.
