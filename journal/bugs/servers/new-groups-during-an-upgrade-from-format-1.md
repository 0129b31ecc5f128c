# A late server stopped the upgrade from format 1

- **Found by** CI, once [servers with new addresses](second-process-wins-a-failover.md) registered 1.2 s later.
- **Symptom.** A cluster of 0.1.0 whose `group_count` rose in the upgrade did not serve, and status called a disk missing.
- **Cause.** The manager added the groups while its map still showed the old process of a server as up. The new process stored none of
  them, which means a missing disk for a member of format 1.
- **Fix.** No group is added while such a process is up.
- **Tests.** `test_stored_cluster_keeps_names_attributes_and_bytes[0.1.0-disks]` and `test_upgrade_waits_for_disks_that_are_not_mounted`.
- **Cost.** None.
