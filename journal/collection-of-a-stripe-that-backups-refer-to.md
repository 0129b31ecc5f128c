# Collection deletes a stripe that the backups refer to

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Version 0.2.0 had deleted a chunk from a primary. After the upgrade a scrub reported the file, and within 90 s the
  chunk's stripe was collected. The repair from the backups restored the references, whose bytes then failed with `EIO`.
- **Cause.** The collector asks only the primary for a stripe's references, and the primary ignored the scrub's findings.
- **Fix.** For a file with a finding, the primary sets `maintenance.is_lost` in its response to a `Close`, and the collector keeps the stripe.
  A group whose list of findings is full does so for all files.
- **Test.** `LostReferenceTest.CollectionKeepsTheStripesOfAnInconsistentFile`, which failed without the fix.
- **Cost.** The dead stripes of a reported file stay until it is deleted or a scrub finds its replicas equal.
- **Still open, with no attempt.** The stripe is deleted if the collector reaches it before the finding, or if the collector runs 0.2.0.
  A fix has to compare the chunk with the backups before each deletion, which needs a new peer request.
  `CollectionKeepsAStripeOfTheBackupsBeforeAScrub` is expected to fail.
