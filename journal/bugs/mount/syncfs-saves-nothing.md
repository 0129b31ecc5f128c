# syncfs saves nothing on a default mount

- **Found by** an independent tester of the mount, a model.
- **Symptom.** `syncfs` returned 0, the mount process was killed, and none of the record's bytes existed.
- **Cause.** The mount never learns of the call. In Linux 6.12, `sync_filesystem` can reach a FUSE server in three ways:

| Path | Why it sends nothing |
|---|---|
| `fuse_sync_fs` | It returns 0 unless `fc->sync_fs` is set. Only virtiofs sets it, and in newer kernels fuseblk and `FUSE_HAS_SYNCFS`, which the mount requests |
| `fuse_write_inode`, for a dirty inode | `fuse_iget` sets `S_NOCMTIME` without the write-back cache, so no inode becomes dirty. With that cache the kernel ignores the server's sizes, which breaks P4 |
| `fuse_writepages`, for a dirty page | Writes bypass the page cache (P2). A dirty page of a secret file would need a permanent mapping, which blocks every unmount. Newer kernels also do not wait for it (`SB_I_NO_DATA_INTEGRITY`) |

- **Failed attempt.** A fuseblk mount on a loop device gets the request on Linux 7.3, so it was tried as a candidate for the default. Its source is
  then the loop device, so `mount -a -f` took its line in fstab as not mounted. `umount -l` also blocked while the mount process was stopped.
  A default mount has neither fault. It would fix nothing for other users than root, or on Linux 6.12.
- **Rejected.** Saving every write before it returns, which is `-o sync` and removes the write-back cache.

**Ended for root, from Linux 6.18.** The default is now fuseblk on a loop device over a memfd, which detaches itself. The kernel resolves the
source in the root of the mounting thread. That thread gets a private tmpfs as its root, in which the path of the cluster file is the device node. So
`mount -a` recognizes its line. `umount` still waits for DESTROY while the process is stopped, which was judged less harmful than a `syncfs` that
saves nothing. By reading, a killed process that is the last of its mount namespace would wait for its own DESTROY, so it holds a descriptor of that namespace.
`test_syncfs_saves_accepted_writes` and `test_mount_has_the_source_and_options_of_its_fstab_line` pass. Other mounts are a [limit](../../decisions/kernel-limits.md).
