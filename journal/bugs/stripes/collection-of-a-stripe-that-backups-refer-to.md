# Collection deletes a stripe that the backups refer to

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Version 0.2.0 had deleted a chunk from a primary. After the upgrade a scrub reported the file, and within 90 s the
  chunk's stripe was collected. The repair from the backups restored the references, whose bytes then failed with `EIO`.
- **Cause.** The collector asked only the primary for a stripe's references, and the primary ignored the scrub's findings.
- **First fix.** For a file with a finding, the primary sets `maintenance.is_lost` in its response to a `Close`, and the collector keeps the stripe.
  A group whose list of findings is full does so for all files.
  The stripe was still deleted if the collector reached it before the scrub.
- **Second fix.** If the primaries have no reference, the collector sends the same `Close` to the groups' other holders, which answer
  from their stores. It deletes the stripe only if none has a reference. The search for a stripe without a manifest asks them too.
  A backup of 0.2.0 cannot answer, so every stripe is retained until format 3 is enabled.
- **Tests.** `CollectionKeepsTheStripesOfAnInconsistentFile`, `CollectionKeepsAStripeOfTheBackupsBeforeAScrub` and
  `CollectionWaitsForTheOnlyBackupWithAReference`.
- **Cost.** A deletion takes one more round trip, with two requests for each chunk. Overwrites and truncates free no space during a
  rolling upgrade, or [in files without spans](absent-backup-stops-collection.md) while a holder of their group is down and not yet out, as in maintenance. The dead stripes of a reported file
  stay until it is deleted or a scrub finds its replicas equal.
- **Limit.** A collector that still runs 0.2.0 asks only the primary. Refusing its requests would also stop its repair, on which
  each step of a rolling upgrade waits. `OldCollectorKeepsAStripeOfTheBackups` is expected to fail. The simulator cannot run 0.2.0,
  so the test disables the rule `S5.backups` instead.

**Since 0.4.0** [no older node can join](../../decisions/no-mixed-versions.md), so the cases that needed one have ended.
