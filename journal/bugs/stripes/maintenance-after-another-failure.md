# `seamfs maintenance` called a stop safe while another server was down

- **Found by** an independent tester, by reading, and then on real processes.
- **Symptom.** The command printed "It is safe to stop" 3 s after another server had been killed. `--check` refused the same stop at once.
- **Cause.** It tested the cluster only before its wait for recent stripes, which takes 2 to 30 s if one is incomplete. A failing holder is the likeliest cause of that wait.
- **Fix.** It repeats the test when the wait ends, and cancels the maintenance if that fails.
- **Test.** `test_maintenance_fails_if_another_server_fails_during_its_wait`.
