# `umount` fails with `EBUSY` right after a remote rename

- **Found by** an independent tester, a model. 3 of 16 unmounts failed, each at most about 3 ms after another node's rename of a directory that the
  mount had looked up.
- **Cause.** The mount [moves the dentry](../namespace/getcwd-after-a-remote-rename.md) by a lookup through its mount point. A path walk holds
  a reference to the mount, and the kernel tests that count before it sends any request.
- **Status.** Open, and a limit in `docs/mount.md`.
- **Options, none built.** A detached clone of the mount would keep the file system alive after `umount`. Invalidating the entry needs no
  reference, but makes `getcwd` fail in a directory that is in use. Skipping the lookup for unused directories would end it, because a used
  one keeps the mount busy anyway, but the kernel does not report working directories.
