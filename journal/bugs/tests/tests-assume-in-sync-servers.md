# Tests injected faults while a server was out of sync

- **Found by** a developer, a model, who paused one server for 2 to 3 s after each start or before each kill. A loaded machine has the
  same effect: after 0.9 s of silence a server leaves its in-sync sets. No failure below was seen without a forced pause.
- **Cause.** The tests were wrong. Each assumed three in-sync replicas and did not establish that.

| Test | Symptom | Fix |
|---|---|---|
| Two status tests in `test_disk_loss.py` | Status rightly omitted the disk that was out of sync | They pause all servers, and kill them only if the groups are then fully replicated |
| `test_survey_survives_the_loss_of_one_of_four_disks` | It killed both remaining members and restarted one, so its read waited until the test's timeout | The same |
| `test_accepted_loss_reads_as_eio_until_the_file_is_repaired` | The surviving server lacked the first write | The fixture waits until the cluster is healthy |
| `test_scrub_repairs_corrupt_segments` | The server had no data at the corrupted offsets yet | It waits until the cluster is healthy |
| `test_drain_that_becomes_impossible_is_reported` | A draining server does not rejoin its groups, so the drain was complete | It is skipped if the server has no groups and a manager has logged it as down or demoted |
| `test_status_reports_segments_that_no_replica_has` | The three servers never reported the damage at the same time | See below |

- **A report of 1.5 s.** In the last test the servers repaired each other from their payload caches, so even an undisturbed run had about
  1.5 s to see the report. The test now restarts the servers first, and truncates each file that it deletes. The report then lasted for
  all of the 40 s observed.
- **Same mistake.** Two more tests in `test_disk_loss.py` killed the members that a group had earlier. They now select them during the pause.
- **Cost.** A stall of the draining server skips one test.
