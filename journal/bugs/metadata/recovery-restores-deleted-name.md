# A recovery restored a deleted name and lifted a protection

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After a recovery from an older backup, a file that had been deleted long before was back under its name. A file
  that had been protected after the backup could be truncated.
- **Cause.** The disks learned of a deletion only by its tombstone, which a file gets when it leaves the trash. Protections were
  only in the inode records.
- **Fix.** The map has the trashed and the protected inode numbers as ranges, so every disk saves them. An inexact recovery moves
  such a trashed file to `lost+found`, as it does with the source's own trash, and sets the protections.
- **Rejected.** Putting the file back into the trash. It may have been restored after the newest map, and would then expire.
- **Tests.** `test_recover_does_not_restore_a_deleted_name` and `InexactRecoveryKeepsLaterDeletionAndProtection`.
- **Cost.** A batch with a deletion, a restoration or a new protected file writes one more record and sends a map update to the
  servers, which then save the map. Snapshots grow by one range for each run of such inodes.
