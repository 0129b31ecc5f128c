# A mount process that is killed while it drops pages never exits

- **Found by** an independent tester of the core, a model.
- **Symptom.** After SIGKILL, the process and the programs that read through `sendfile` stayed in state D until `umount -f`.
- **Cause.** One thread waits in the kernel for a page whose READ nobody answers any more. It keeps `/dev/fuse` open, so the kernel
  does not abort the connection.
- **State.** Open, with no attempt. Only another process could abort the connection.
- **Test.** `test_mount_that_is_killed_while_it_drops_pages_exits` forces that wait. It has only run on a Linux 7.3 in which the wait
  is killable (`invalidate_inode_pages2_range_killable`), and passes there.
