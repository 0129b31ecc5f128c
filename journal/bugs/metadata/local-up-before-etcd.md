# `local up` returned before the third etcd member

- **Found by** an independent tester of the setup, a model.
- **Symptom.** `scripts/demo.sh` once exited with 1 on a fresh machine, because status warned of an etcd member that was rejoining.
- **Cause.** `seamfs local up` waited for the end of all problems, and a missing member is only a warning.
- **Fix.** It also waits for the members, within the 20 s that it gives to replication.
- **Test.** `test_local_up_waits_for_every_etcd_member`, which failed without the fix.
- **Cost.** A restart returns about a second later.
