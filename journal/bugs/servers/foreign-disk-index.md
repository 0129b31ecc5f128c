# Another server's disk disabled an intact disk

- **Found by** an independent tester of the operator's procedures, a model.
- **Symptom.** With another server's disk mounted, a server refused its own disk, and the message blamed that one.
- **Cause.** Disk indexes were assigned before identities were checked, so the foreign disk took the index of the intact one.
- **Fix.** `read_disk_index` checks the cluster and server first. It has no cost on the data path.
- **Test.** `test_disk_of_another_server_leaves_the_own_disk_running`.
