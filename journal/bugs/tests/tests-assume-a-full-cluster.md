# Tests assumed that one fill leaves a cluster full

- **Found by** a developer, a model, who paused random processes for up to 2.5 s under the cluster tests.
- **Symptom.** Once, `test_fsync_reports_lost_bytes_of_a_closed_file` waited in vain for the mount's warning about lost bytes. Two servers
  were down when the fill began. The test had consumed the mount's output, so the cause of that run is not proven.
- **Cause.** The test had two faults that give this symptom.
  - `write_refused_bytes` did not check that its write was refused. After a forced pause of two servers, the cluster saved 2 of the 3 MiB.
  - Each poll of `capfd` reads and then truncates a file, which drops a message that arrives in between. This was found by reading.
- **Fix.** The four tests that share the function fill again until the write fails with `ENOSPC`. The mount logs to its own file.
- **Test.** With a first fill that was cut short, the old test failed with that symptom, and the four new ones pass.
- **Cost.** None.
