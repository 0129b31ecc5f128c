# A restored file that is copied through a mount loses its later attributes

- **Found by** a tester (a model), in 6 of 6 runs. **It is open.**
- **Symptom.** A file is copied into a cluster, and then sealed, protected or given mode 0600. `copy MOUNT/DIRECTORY ARCHIVE` exits with 0, and the archive lacks that change. If the file has grown, the copy is refused.
- **Cause.** `is_plain_cluster_file()` takes a path in a mount for a local copy, so the manifest of the restore supplies the attributes.
- **Considered, not built.** Testing `is_in_cluster()` there is not enough. A file has another identity in a mount than its manifest records, so an interrupted copy would pass as a plain file.
  And a copy that 0.4.0 wrote into a mount has its seal only in the manifest.
- **Test.** `test_restored_source_in_a_mount_keeps_its_later_seal`, an expected failure.
