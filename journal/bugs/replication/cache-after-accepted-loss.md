# Clients served outdated bytes after lost disks had returned

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Groups continued from an old copy, and later from the returned disks. A client that had kept a file open still read
  the old copy's bytes, even through a new handle.
- **Cause.** An accepted loss changes a group's bytes without a write. Clients reported their leases to the new primary and kept
  their caches.
- **Fix.** A client revokes its own leases in a group when the revision of the group's accepted loss changes.
- **Test.** `DiskLossTest.CachedBytesAreDroppedWhenReturnedDiskRestoresItsWrites` fails without the fix.
  `DiskLossTest.UnsavedWriteIsSavedAfterAcceptedLoss` checks that the revocation discards no write.
- **Failed attempt.** A cluster test timed out in four of five runs, and is not in the suite.
- **Cost.** After `accept-loss`, clients read the affected groups' bytes again, and lost bytes are no longer readable from a cache.
