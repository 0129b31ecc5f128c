# Skipped revisions were forgotten after 32 terms

- **Found by** a review by a model.
- **Symptom.** A server that had seen a revision which etcd had lost was accepted if it returned after more than 32 terms.
- **Cause.** The head kept only the last 32 ranges.
- **Fix.** Older ranges become records, which the check of a late server and a recovery use. The lists of replaced revisions and of unlisted disks, which only recoveries extend, lost their bounds of 32 and 256.
  A second inexact recovery also dropped the unlisted disks of the first, and now keeps those that are still missing.
- **Rejected.** Dropping a range once all servers of the map have reported: the witness may be a replaced disk, or a server that only the lost history knew. Refusing older revisions: any long absence would stop the cluster.
- **Tests.** `LateWitnessTest`, `ImageRecoveryTest.ForgetsNoUnlistedDiskUntilItIsPresent`.
- **Cost.** One small record for each term, for ever.
