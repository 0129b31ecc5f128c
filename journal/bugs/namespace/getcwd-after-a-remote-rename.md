# getcwd keeps the old path after another node's rename

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Absolute paths that are built from it can name another directory's files.
- **Cause.** The kernel answers from its dentries without a request, and nothing tells a mount of remote renames.
- **Status.** Open, with no attempt yet. It needs notifications from the manager, or polling of all cached directories.
- **Test.** `test_getcwd_follows_a_remote_rename` is expected to fail.
