# The mount command succeeded without a mount

- **Found by** an independent tester, a model.
- **Symptom.** `mount -o max_read=131072` exited with 0 and mounted nothing, so programs wrote to the directory underneath. At boot an fstab
  mount failed while the managers started, with the same effect. A wrong option gave the message `'`.
- **Cause.** Success was reported before INIT, where libfuse refuses that option. libfuse also logs one line in several calls, and only the last was kept.
- **Fix.** Success follows the reply to INIT. `mount.seamfs` passes `--wait-for-cluster`, which mounts first and connects without a timeout.
  Calls then wait for the first session as they do after an expiry.
- **Rejected.** Retrying before mounting. With `nofail`, programs would write to the local disk meanwhile.
- **Wrong guess.** That an unlimited timeout suffices. A client gives up after 1 s if every manager refuses the TCP connection. Now only a refused certificate ends the wait.
- **Tests.** `test_failure_is_one_line` and `test_fstab_mount_blocks_calls_until_the_cluster_runs`.
- **Cost.** Without a cluster, the command waits 3 s for a possible refusal.

**A waiting mount could not be unmounted.** A tester, a model, got `EBUSY` from `umount -c` and `fusermount3 -u` on an unused mount whose managers had
never answered. The mount's own `statx` of its probe directory waited for the session, and held a reference to the mount. A thread now makes that
call once the session exists. `test_mount_that_waits_for_the_cluster_can_be_unmounted` fails without it. Plain `umount` waits for absent managers on any mount.
