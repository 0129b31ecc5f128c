# A mount process that is killed while it drops pages never exits

- **Found by** an independent tester of the core, a model.
- **Symptom.** After SIGKILL, the process and the programs that read through `sendfile` stayed in state D until `umount -f`.
- **Cause.** One thread waits in the kernel for a page whose READ nobody answers any more. It keeps `/dev/fuse` open, so the kernel
  does not abort the connection.
- **State.** Open, with no attempt. Only another process could abort the connection.
- **Test.** `test_mount_that_is_killed_while_it_drops_pages_exits` forces that wait. It has only run on a Linux 7.3 in which the wait
  is killable (`invalidate_inode_pages2_range_killable`), and passes there.

**Ended.** A child process writes to the `abort` file of the connection. A pipe or pidfd reports nothing while a thread is blocked, so it uses
the parent-death signal of the main thread. `test_calls_fail_after_a_kill_that_leaves_the_device_open` replaces the old test: it keeps a copy of the
descriptor, which has the effect of the blocked thread on any kernel.
