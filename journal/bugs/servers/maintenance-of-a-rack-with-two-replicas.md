# Status was healthy while one rack had several of a group's replicas

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Three servers were assigned to one rack, and servers in two new racks were added. Before any group had moved, status
  exited with 0 and `seamfs maintenance --domain` allowed stopping the first rack. Its loss then lost the survey.
- **Cause.** `ClusterMap::is_fully_replicated` counts servers, and both commands relied on it alone.
- **Fix.** They count a group as degraded unless its running in-sync members are in three failure domains, and status names the cause.
  So does the `degraded_groups` metric, which a second tester found unchanged. The manager and the servers still count servers, so that surplus copies are deleted as before.
- **Failed attempt.** Refusing only the maintenance left the status healthy.
- **Test.** `FailureDomainWithTwoOfThreeReplicasIsNotSafeToStop` and
  `test_metric_counts_groups_whose_replicas_share_a_failure_domain` failed without the fix.
- **Cost.** After a change of `failure_domain`, maintenance of any server waits until the groups have moved.
