# A client read old bytes after a recovery with a lowered session timeout

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** A client connected with `session_timeout_s = 40` and was cut off. The managers restarted with 3 and `recover` was not exact.
  The client then read a record from its cache that another node had overwritten and saved.
- **Cause.** The recovery waited for the configured timeout, but a session keeps the one that it was opened with.
- **Fix.** It waits for the longest timeout in the newest map.
- **Test.** `InexactRecoveryOutlastsASessionWithALongerTimeout`. Its first version passed without the fix, because its read was not cached.
- **Cost.** Such a recovery takes up to the old timeout.
