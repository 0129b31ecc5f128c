# ESTALE after another node has moved a directory

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A second move of the directory fails with `ESTALE`. So does an `open` below it while its old parent is busy.
- **Cause.** To move its dentry, the kernel tries the old parent's lock and the rename lock without waiting. A rename holds the
  latter itself.
- **Fix.** When the kernel repeats the call, the mount first looks up the new path from a thread without locks. If that fails, it
  looks up the old path, which frees an unused dentry, and retries for 2 s.
- **Cost.** The mount lists the new parent's ancestors, and the kernel caches no directory attributes for 5 s.
- **Limits.** The mount's user must be able to search the path. The error remains if the directory is in use and its old parent
  stays locked for 2 s, and if another node has moved both directories of a rename
  (`test_rename_of_two_directories_that_another_node_has_moved` is expected to fail). While two nodes move the same directories, a
  call can wait for 2 s.
- **Tests.** `test_rename_of_a_directory_that_another_node_has_moved`,
  `test_open_in_a_directory_that_was_moved_from_a_busy_parent`.

With [revocable inode leases](../../decisions/revocable-inode-leases.md) the mount moves dentries right after the remote rename, and a
retry moves all recently renamed directories. `test_rename_of_two_directories_that_another_node_has_moved` passes.
