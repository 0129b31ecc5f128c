# chown undid a concurrent chmod

- **Found by** an independent tester, a model.
- **Symptom.** `seamfs_chown` of a set-ID file beside another node's `chmod 0600` left mode 0755.
- **Cause.** It removed the bits by writing back the mode that it had read. The kernel's `fuse_setattr` does the same for `chown`, `truncate`
  and `fallocate` on a mount.
- **Fix.** A request says which bits to remove, and the manager applies that to the current mode. The mount sets `FUSE_HANDLE_KILLPRIV`, so
  the kernel computes no mode. This also deleted the loop of 32 attempts before a write.
- **Trap.** With that flag, `chown(path, -1, -1)` arrives without fields and without a permission check. The mount removes the bits only for
  the owner and root.
- **Test.** `test_chown_keeps_a_concurrent_chmod`, which repeats the race instead of forcing it.
