# A mount process that is killed while it drops pages never exits

- **Found by** an independent tester of the core, a model.
- **Symptom.** After SIGKILL, the process and the programs that read through `sendfile` stayed in state D until `umount -f`.
- **Cause.** One thread waits in the kernel for a page whose READ nobody answers any more. It keeps `/dev/fuse` open, so the kernel
  does not abort the connection.
- **State.** Open, with no attempt and no test. Only another process could abort the connection.
