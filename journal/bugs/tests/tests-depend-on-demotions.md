# Tests failed when machine load caused a demotion

- **Found by** CI: under TSan, `test_survey_survives_the_loss_of_one_of_four_disks` found the siblings of the failed disk `slow`, not `up`.
- **Cause.** The test was wrong. The loaded machine delayed the servers by 0.2 to 2.4 s, and the manager demoted them in turn, as
  [documented](../../../docs/slow-servers.md#limits). A repeated demotion lasts up to 11 minutes, during which `seamfs status` exits with 1.
  Late heartbeats also marked disks down for a few seconds.
- **Not a cause.** The log gives one disk a delay of 30.9 s, 6 s after its start and 14 s before it failed. No measured interval can be that
  long. The only estimated delay is the time to empty the write queue at the rate of the last sample, which is large after one slow, small write.
- **Fix.** The health checks of the cluster and fault tests disregard demotions, and nothing else. The disk test asserts at once that no
  sibling has failed, and waits for the states. A server that the campaign has throttled must still return within 90 s.
- **Test.** With a manager that was patched to keep one server demoted, the old tests fail and the new ones pass.
- **Cost.** These tests no longer notice a needless demotion. `tests/scenarios/slow_target_test.cc` covers that in simulated time.
