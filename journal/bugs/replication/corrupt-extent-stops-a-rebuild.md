# One corrupt extent stopped the rebuild of its group

- **Found by** a review by a model, and shown by a tester (a model).
- **Symptom.** One disk was empty, and a record was corrupt on the other two. The resync never ended, and one more crash made all files of the group wait.
- **Cause.** A resync copied only whole, intact chunks, and repeated the repair without end.
- **Fix.** After a failed repair it copies the intact extents, and placeholders for the others: zeros with an unverified version, which read as `EIO` and are a finding.
  A fetch reports them as corrupt, so they replace nothing. A write, or a disk that returns with the bytes, replaces them.
- **Rejected.** Holes with a finding: the new replica would offer its chunk as intact, and the repair of the others would erase their corrupt bytes with it.
- **Failed attempt.** At first a fetch excluded only placeholders. The outdated bytes that a backup keeps in their stead then replaced the corrupt ones, as `RepairRejectsAnExtentThatAMissedWriteReplaced` showed. It now excludes all unverified bytes.
- **Test.** `LastIntactCopyTest.CorruptBytesDoNotStopTheRebuildOfAnEmptyDisk`, with the rule `D3.placeholder`, and `ReturnedDiskReplacesThePlaceholdersOfARebuild`.
- **Cost.** Status also reports such a file as differing, so `drain` and `maintenance` refuse until it is rewritten or deleted.
- **Limit.** A group that cannot serve without the resync still hands over or waits for `accept-loss`, because the corrupt write may be uncommitted.
