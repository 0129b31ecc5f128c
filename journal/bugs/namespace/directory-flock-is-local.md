# `flock` of a directory is local to its mount

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Two mounts hold an exclusive `flock` of one directory. A counter was 101 after 200 locked increments.
- **Cause.** Linux sends a FUSE file system no lock request for a directory.
- **No fix is possible in the mount.** In Linux 6.12, `fuse_dir_operations` in `fs/fuse/dir.c` has no `flock` member, whatever the
  mount negotiates. `flock()` in `fs/locks.c` then takes a local lock without calling FUSE, so the mount can neither delay nor
  refuse it. Lock a regular file instead.
- **Test.** `test_flock_of_a_directory_excludes_another_node` is expected to fail.
