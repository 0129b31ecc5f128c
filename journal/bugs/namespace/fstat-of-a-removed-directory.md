# fstat of a removed directory failed with ESTALE

- **Found by** xfstests' generic/035, for a directory that a rename has replaced.
- **Cause.** The manager deletes a directory or symbolic link at once, and keeps only open regular files.
- **Fix.** The mount keeps the last attributes of those inodes while the kernel refers to them, and returns them with `st_nlink` 0. The
  directory lists as empty, and the link keeps its target.
- **Rejected.** Declaring open directories to the manager, which would not cover working directories: the kernel reports none.
- **Tests.** `test_removed_directory_keeps_its_attributes` and `test_removed_symbolic_link_keeps_its_target`.
- **Later.** `fchmod`, `fchown` and `futimens` of such an inode still failed with `ESTALE`. They now change that mount's copy, which other
  nodes do not see.
