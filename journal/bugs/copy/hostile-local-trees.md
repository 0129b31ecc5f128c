# A copy trusted the paths and modes of a tree that other users change

Found by a tester (a model), except the hard link and the forged manifest, which a review by a model found.

- **Symptoms.** A user replaced a directory of root's copy by a symbolic link, and root wrote that user's files outside the destination.
  The files of a directory with mode 0700 were readable by all until the run ended. Manifests showed the attributes of private files.
  An ACL's mask became the group's permission. A forged manifest made root create a set-user-ID program or a device node.
  Every file failed on another user's exFAT mount, and a source with a lease failed with `EAGAIN`.
- **Causes.** Each call resolved a whole path again. Entries got default modes first and their own last. The group bits of a file with an ACL were taken for the group's.
- **Fix.** `LocalEntry` opens each component with `O_PATH | O_NOFOLLOW`, and all calls use that descriptor. A cluster's store allows a path only as many links as its command line had.
  Entries are created private, and then get the source's group and read permissions. The directory of a file's manifests has the file's readers.
  An ACL is reduced to a mode that gives nobody more, and an inherited one is removed. A local file with a second name is not changed.
  Root takes set-ID bits and device nodes only from its own manifests. An entry is opened without `O_NONBLOCK` once its type is known.
  A file gets its attributes only if it is still the open one, and a directory only if it still has its manifest. A copy loses its former readers before it gets new bytes.
- **Rejected.** Manifests with mode 0600: other users could no longer verify or copy root's copy of a public file. `openat2`: it needs Linux 5.6, and the walk costs little beside an fsync.
- **Cost.** One `openat` for each component of each path. Local paths need `/proc`.
- **Tests.** `test_copy_hostile_trees.py`, `test_destination_that_refuses_modes`.

## Regression: private manifests locked out a file's new readers

- **Found by** a tester (a model). After a `chmod` or `chown` of a restored file, its new readers could not copy it.
- **Cause.** The manifest keeps the readers of the time of the restore, and the source failed without it.
- **Fix.** A cluster's file whose manifest the user may not read is a plain file, as every finished copy there is. That user cannot see that a copy was interrupted, which is a known issue.
- **Test.** `test_new_reader_of_a_restored_tree_copies_it`.
