# Without managers, one broken link hides a write

- **Found by** an independent tester, a model, in a recorded history.
- **Symptom.** The managers are cut off, and a writer misses one server but reaches the others. After 15 s another node reads the old
  bytes of a write that had returned. Nothing is lost.
- **Cause.** Without a manager, a primary lets reads skip a writer on its own judgement, so that a dead client does not stop them.
- **Fix.** A client names a primary that does not answer to the targets that share a group with it. They pass the session on in
  their heartbeat replies, and the primary then does not count it as silent for 10 s.
- **Rejected.** Asking the backups when they last heard the client. A client has no link to a target that leads none of its groups,
  and in a large cluster its keepalives reach one target only every few minutes.
- **Tests.** `BrokenLinkWithoutManagersHidesNoWrite` reads the old bytes without the rule `L9.relay`.
  `ReadWithoutManagersSkipsAWriterThatNoPeerHearsAnyMore` shows that a dead client still stops no read.
- **Cost.** Reads under that writer's leases, and size queries that need its flush, wait until the link or a manager returns. Without
  managers a client probes each idle link every 4 s, also in a large cluster. Two messages have a new field, which 0.2.0 ignores.
- **The same mistake elsewhere.** A writer that reached no target that shares a group with the primary still counted as absent there.
  It now also asks two servers that answer it. One that gets no heartbeats from the primary connects to it (`ContactRelay`):
  `WriterThatMissesAWholeGroupWithoutManagersIsNotSkipped`.
- **Limits.** A client of 0.2.0 asks for no relay, and the second kind of relay needs format 3.
  `ReadWithoutManagersSeesAnOldClientThatMissesAServer` and `ReadWithoutManagersSeesAWriterThatMissesAWholeGroup` are expected to fail.

**Since 0.4.0** [no older node can join](../../decisions/no-mixed-versions.md), so the cases that needed one have ended.
