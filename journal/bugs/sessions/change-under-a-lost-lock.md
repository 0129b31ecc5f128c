# A truncate under a lost lock erased the next holder's bytes

- **Found by** an independent tester of the core, a model.
- **Symptom.** A lock holder was cut off inside `ftruncate`, and the primary changed. Another node took the lock and saved a
  record. When the first client returned, its truncate was applied.
- **Cause.** After a failover only the client can tell that it has lost a lock, and it resent its calls to the manager before a
  server had told it.
- **Fix.** The manager holds the changes of a session whose locks were revoked until its client has reclaimed. A client that held
  such a lock ends its session instead.
- **Test.** `ChangeUnderALostLockIsNeverApplied`, which failed without the fix.
- **Cost.** After such an absence, the client's changes wait for its reclaim and for one renewal.
