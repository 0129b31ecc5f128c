# A scrub ended silently at a restart

- **Found by** a tester, a model, who counted fragment reads across a restart of the coordinator.
- **Symptom.** The parity pass of `seamfs scrub` ended, and status said Healthy.
- **Cause.** The command was an event, and the pass had its position only in memory. Reading showed the same fault in the scrub's three other parts.

| Part | Was lost when | Now |
|---|---|---|
| Parity | The coordinator restarted or changed | The map has the scrub's generation, and each set the position that its coordinator has reported |
| Replicas | The primary changed before it had told a backup, or the group had no primary | Each group stores its generation, and a primary that sees a later one starts |
| Checksums of a disk | The server crashed before its next checkpoint | The server saves the generation only when the scrub has ended or has run for a minute |
| Metadata | The leader changed | The head has the last finished generation |

- **A second hole.** A saved position is not enough. The next coordinator resumes while the former one is still down, and passes over every stripe that
  has a fragment there. The pass now waits while a member is absent or the set is under repair.
- **Rejected.** Publishing each position would send every client a map update per second and set. It is published with the set's next change,
  which a new coordinator needs anyway, and saved after 2.5 s.
- **Tests.** `ParityScrubTest`, `ScrubOfADiskSurvivesACrashBeforeACheckpoint`, `ScrubIsShownUntilEveryStripeSetHasFinishedIt`.
