# The dry run of `accept-loss` reported no loss before it could know

- **Found by** a tester (a model).
- **Symptom.** Seconds after a power loss, the dry run printed "No group waits for a disk.", and the command then gave up saved data. By reading, a resent request acted as a second `accept-loss`.
- **Cause.** The status omits groups that are not assessed yet, and the dry run took that for an answer. The admin connection resent every request to a new leader.
- **Fix.** The dry run waits, and then fails, while the manager does not serve, a server is silent, a group has no primary and is not listed, or a stripe set may hide a loss. `AcceptLoss` is sent once.
- **Second fix.** That still missed a group that had just got a primary with an old disk. The status now has `unassessed_group`, from the function on which the command itself waits.
  `DryRunOfAcceptLossWaitsForAPrimaryWithAnOldDisk` shows it, with the rule `R8.unassessed`.
- **Tests.** `test_dry_run_waits_until_the_groups_are_assessed`, `test_accept_loss_is_not_sent_to_a_second_leader`.
