# Recovery tests assumed prompt servers and one leading manager

- **Found by** a developer, a model, who paused random processes under the cluster tests. No failure was seen without a pause.
- **Symptoms.** In `test_metadata_recovery.py`, `seamfs recover` failed with "these disks are missing" when two servers started 6 s late,
  and with "the upload was interrupted: run the command again" when the leading manager paused for 2 to 3 s. Each forced condition failed
  three of three tests.
- **Cause.** The tests were wrong. `seamfs status` asks for a recovery after the first server's heartbeat, and only the leading manager holds
  an uploaded backup file. Both errors name their remedy.
- **Fix.** The tests wait until each restarted server has logged the manager's refusal. They repeat the command only after the second
  error, and only if a new term has begun meanwhile.
- **Test.** The seven tests that share this code pass under each forced condition.
- **Cost.** None.
