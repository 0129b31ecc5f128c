# Collection deletes a stripe that the backups refer to

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Version 0.2.0 had deleted a chunk from a primary. After the upgrade a scrub reported the file, and within 90 s the
  chunk's stripe was collected. The repair from the backups restored the references, whose bytes then failed with `EIO`.
- **Cause.** The collector asks only the primary for a stripe's references, and the primary ignored the scrub's findings.
- **Test.** `LostReferenceTest.CollectionKeepsTheStripesOfAnInconsistentFile` and `CollectionKeepsAStripeOfTheBackupsBeforeAScrub`.
