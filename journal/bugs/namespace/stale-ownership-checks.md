# Ownership was checked against outdated inodes

- **Found by:** an independent tester of permissions, a model.
- **Symptom:** after another node's `chown`, the former owner could still `fchmod` or `fchown` through an open descriptor. In a sticky directory, a rename replaced a file that another user had just created on another node.
- **Cause:** only the kernel or the library checked, with a cached inode or an earlier lookup.
- **Fix:** the manager repeats both checks with the request's user, atomically with the change. If it refuses a mount's caller that has `CAP_CHOWN` or `CAP_FOWNER`, the mount repeats the call with the uids of the caller's user namespace, for whose files it may act.
- **Failed attempt:** the first fix repeated the call as uid 0, and only for callers in the mount's own user namespace. An independent tester, a model, showed that root in a container then got `EPERM`.
- **Test:** `tests/cluster/test_mount_permissions.py`.
- **Cost:** a second round trip for a call that needs such a capability.
- **Not covered:** changes of times and write access to a directory depend on groups, which the manager does not know. Clients of version 0.2.0 state no user.
