# A lagging member revived a finding that a truncate had ended

- **Found by** reading, and then forced in the simulator with an injected finding.
- **Symptom.** A damaged file is truncated while one member of four lags, and the primary fails. The new primary has the finding again, which
  makes `stat` fail with `EIO`. No scrub clears it while the old primary is absent.
- **Cause.** A primary adopts the findings that a backup names when it is attached. Only those of a member outside the in-sync set were
  assumed to precede a committed truncate.
- **Fix.** The truncates of the tail that a backup is about to receive end its findings first.
- **Test.** `QuorumTest.LaggingMemberRevivesNoFindingThatATruncateHasEnded`.
