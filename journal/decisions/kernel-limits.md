# What a mount cannot change in the kernel

Five known issues were blamed on the kernel. Each was examined for any mechanism that gives the right answer. The kernel functions are
those that the linked files cite from Linux 6.12. The tests in `tests/cluster/test_mount_limits.py` show the remaining three on Linux 7.3.

| Issue | Mechanism | Result |
|---|---|---|
| [`syncfs` saves nothing](../bugs/mount/syncfs-saves-nothing.md) | The type `fuseblk` | The default for root. `fuse_sync_fs` returns before any request on other mounts |
| [`sendfile` returns 0 after a loss](../bugs/mount/sendfile-after-an-accepted-loss.md) | A cached size of 2^62 | The default while the end may be lost |
| [`RWF_APPEND` of an untraced caller](../bugs/mount/uring-append-into-a-hole.md) | None | `generic_write_checks` turns it into a write at the cached size, and `fuse_write_flags` omits `IOCB_APPEND`. The request equals that of `pwrite`, and the registers are hidden. A limit |
| [`flock` of a directory](../bugs/namespace/directory-flock-is-local.md) | None | `fuse_dir_operations` has no `flock`, so no request exists. A limit |
| [A splice ends at a stale size](../bugs/mount/reads-at-a-stale-size.md) | Every extending write waits for all readers | Not built, so still open. `sendfile` returns 0 even while the mount process is stopped, so the reader's side has no remedy |

**Caller inspection.** The mount no longer asks which program calls. It still reads the system call for appends and rollbacks, and now the
scheduler state of a thread for which a page read waits.
