# Full tails bypassed every demoted member at once

- **Found by** reading, and then forced in the simulator.
- **Symptom.** The three backups of a group are demoted, and one of them lags by 128 MiB. The group stops committing. By reading, the stall lasts
  until a demotion ends, and with two demoted backups the group is left with two copies.
- **Cause.** A member was bypassed if three others remained, but those included the other members that the same full tails bypassed. Without a
  stream the tail is never trimmed.
- **Fix.** Only one member is bypassed for its delay: the one that stalls the group, and otherwise the one with the lowest durable version.
- **Test.** `QuorumTest.FullTailRemovesOnlyTheSlowestOfSeveralDemotedMembers`.
