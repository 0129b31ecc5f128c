# The kernel kept an old mode or owner

- **Found by** a tester (a model), on b63f1d44.
- **Symptom.** Another user overwrote a file after `chmod 0600` had returned on another node. After a remote `chown`, the new owner's `chmod`
  failed, and the former owner's `utimes` succeeded.
- **Causes.** The mount's record of the kernel's values changed only with its own probe, and not with the replies to SETATTR, LINK, LOOKUP or GETATTR.
  After an extending write the mount makes the kernel ignore the last two. `setattr_prepare` and the sticky bit's check use the cached owner without a GETATTR,
  and by descriptor without any request.
- **Fix.**
  - Every reply goes through `KernelPermissions`. Other values make the record unconfirmed until a probe has read them from the kernel, or a later request proves that it has applied a SETATTR.
  - LOOKUP publishes them too, and GETATTR also those of a directory, by its path.
  - When the root, an open directory or an open file loses its lease, a thread takes a new one and publishes a change.
  - The mount repeats the check for a change of times, and for an open or truncate while the record is unconfirmed, as after a lazy unmount. The manager repeats those for modes, owners and the sticky bit.
- **Tests.** `tests/cluster/test_mount_cached_permissions.py` and `KernelPermissionsTest`. No test forces a late GETATTR reply for a directory.
- **Cost.** One request from each mount that has the file open, after each change of its mode, owner, name or extended attributes, and after a manager failover. One probe after a directory's `chmod`.
- **Limit.** Until that thread has run, the new owner's `fchmod` fails with `EPERM`. No request precedes the check, and only a mount without `default_permissions` skips it (`ATTR_FORCE` in `fuse_do_setattr`).
  A descriptor with `O_PATH` and the root of a bind mount are not followed. A caller that `/proc` hides cannot use `CAP_FOWNER` for times unless it is root, as for `chmod`.
- **Regression.** A tester (a model) saw 7 of 160 `umount` calls of an idle mount fail with `EBUSY` beside remote `chmod` calls, because the thread probed every cached directory.
  It now probes only open ones, which keep the mount busy anyway, and the root after a change of its owner. `test_remote_chmod_does_not_use_an_idle_mount` fails without that.
