# `flock` of a directory is local to its mount

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Two mounts hold an exclusive `flock` of one directory. A counter was 101 after 200 locked increments.
- **Cause.** Linux sends a FUSE file system no lock request for a directory.
- **Status.** Open. A lock of a regular file is cluster-wide.
- **Test.** `test_flock_of_a_directory_excludes_another_node` is expected to fail.
