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

## The placeholders made the only intact copy unusable

- **Found by** a tester (a model), before a release.
- **Symptom.** The disk with the intact record returned while the rebuilt replica was the primary, and had missed a write to the file. The record read as `EIO` for good.
- **Cause.** The missed write might have replaced the record, so the resync marked it as unverified. The proof of the opposite was the corrupt extent's version, which the placeholder had discarded.
- **Fix.** A placeholder keeps that version, and `kPlaceholderWriter` tells it from unverified bytes. A backup's extent of the same version stays verified.
  A backup's own placeholder loses the version if a missed write may have replaced it. Nothing removes an unverified mark, so the zeros cannot be served.
- **Failed attempt.** A corrupt replica fetched unverified bytes that had its extent's version. A resync of that replica replaces the extent by a placeholder too, and the new test still failed.
- **Test.** `LastIntactCopyTest.PlaceholderProvesThatTheBytesOfAReturnedDiskAreCurrent`, with the rule `D3.placeholder_version`, and `PlaceholderOfAMissedOverwriteProvesNothing`.
- **Cost.** A listing of extents shows session 4294967295 as the writer of a placeholder.
- **Limit.** The read of a very fragmented chunk joins extents under their highest version. If only one of the two copies came from such a read, the versions can differ, and the bytes become unverified as before.
