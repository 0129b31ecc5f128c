# Idle connections blocked clients and stopped servers

- **Found by** an independent tester of the limits, a model.
- **Symptom.** With 1,100 idle TCP connections to each manager, no client could connect. Under a limit of 1,024 descriptors, as many
  connections made every server exit with `EMFILE`.
- **Cause.** A silent socket held one of 1,024 handshake slots, and a descriptor, for 20 s.
- **Fix.** Handshakes get at most a quarter of the descriptor limit. While all slots are taken, the oldest is closed after 1 s.
- **Rejected.** Closing the oldest at once: when many clients reconnect together, they would displace each other.
- **Test.** `tests/cluster/test_idle_connections.py`. Both tests failed without the fix.
- **Cost.** A client waits about 1 s for each 1,024 idle connections ahead of it in the kernel's backlog.
