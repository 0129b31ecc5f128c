# `recover` undid `accept-loss`, `remove-server`, `maintenance` and `evict`

- **Found by** a tester (a model), with [the same fault for `revoke`](recovery-undoes-a-revocation.md).
- **Symptom.** The command exited with 0. After a loss of power and of etcd, `recover` reported every acknowledged change, and the change was gone.
- **Cause.** These commands must work while only one server runs, so they did not wait for the two servers of M7, nor for any.
- **Fix.** They wait for M7. While fewer than two servers are in contact, it suffices that one disk has stored the revision.
- **Rejected.** Acknowledging with a warning while no server runs. No disk then has a trace of the change, so no recovery could report it. The command times out and says so.
- **Test.** `RepairChangeTest`, with the rule `M7.any_server`.
- **Cost.** One round trip to the servers and a write of the backup. Up to 2 s more if the second server has just failed.
- **Limit.** If etcd and that single server are lost while the others were only cut off and have not restarted, `recover` does not know of the change.
