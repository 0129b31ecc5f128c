# getcwd keeps the old path after another node's rename

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Absolute paths that are built from it can name another directory's files.
- **Cause.** The kernel answers from its dentries without a request, and nothing tells a mount of remote renames.
- **Status.** Open, with no attempt yet. It needs notifications from the manager, or polling of all cached directories.
- **Test.** `test_getcwd_follows_a_remote_rename` is expected to fail.

Ended by [revocable inode leases](../../decisions/revocable-inode-leases.md): the mount moves the dentry after the revoke. The test
now also covers a moved parent and a removal.
