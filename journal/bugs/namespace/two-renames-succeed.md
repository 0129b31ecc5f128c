# Two mounts both succeed in one rename

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Two concurrent renames of one file to one name both return 0.
- **Cause.** The other rename lands between the kernel's two lookups. Both names then have one inode, and the kernel returns 0
  without a request.
- **Fix.** The second lookup fails with `ESTALE`, so the kernel repeats the call and finds no source.
- **Limit.** Callers outside the mount's PID namespace have no thread ID, and are not covered.
- **Test.** `test_one_of_two_concurrent_renames_succeeds`. The limit has none: the simulator has no kernel, and on a mount a test
  would depend on the other rename landing between two lookups of one system call.
- **Cost.** The kernel repeats the rename that loses.
