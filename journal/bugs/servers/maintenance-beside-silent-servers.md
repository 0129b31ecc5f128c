# `seamfs maintenance` passed right after other servers had died

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** For 1.2 s after five of six servers were killed, it called the sixth safe to stop.
- **Cause.** It trusted the map, in which they were still up.
- **Fix.** The status lists the servers without heartbeats, and the check refuses for them.
- **Test.** `test_no_server_is_safe_to_stop_right_after_others_are_killed`, which failed without the fix.
- **Cost.** None.
