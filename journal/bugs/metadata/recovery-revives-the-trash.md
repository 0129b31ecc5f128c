# A recovery without one server moved the whole trash to `lost+found`

- **Found by** a tester (a model).
- **Symptom.** The files never expired there, `trash restore` failed, and neither the command nor the manual said so.
- **Cause.** It was deliberate. A restore was acknowledged with one disk's record, which could be on the missing server, and a restored file must not expire.
- **Fix.** A restore is acknowledged once two servers have stored its revision. The trash therefore stays if the source has every revision that the present disks have seen and at most one server is missing.
  Otherwise it moves as before, and the command says so.
- **Rejected.** Trusting the map's trash marks: disks save them up to 0.5 s after the acknowledgement.
- **Tests.** `TrashProofTest.RecoveryWithoutOneServerKeepsTheTrash`, `RestoreWaitsUntilTwoServersHaveStoredItsRevision`, `RecoveryThatLacksARestoreReportsTheRevivedFile`.
- **Cost.** A restore waits for a second disk.
