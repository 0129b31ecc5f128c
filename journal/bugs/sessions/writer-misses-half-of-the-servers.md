# Reads miss the writes of a client that misses half of the running servers

- **Found by** an independent tester of the core, a model.
- **Symptom.** A writer reached all managers and missed three of six servers. After 17 s, another node read 2 of its 16 accepted
  records as holes. With one of three servers down and one other missed, it read 5 of 16 as holes. The writer's later fsync
  succeeded. Only a client that misses most servers should count as absent.
- **Cause.** `SessionTable::update_unreachable_servers` moved the primaries of at most two servers, or of fewer than half, and of
  none if fewer than three were up. `ReachabilityTable::is_unresponsive` then treated the handover as failed, and the writer was suspended.
- **Attempt.** A higher limit alone does not help a group whose three members the writer all misses. The resulting suspension took
  its leases in every group.
- **Fix.** The primaries of half of the running servers can move. A session is unresponsive only if its client reports that it misses
  most running servers, or if most of them report it.
- **The same mistake elsewhere.** The client judged "most servers" from as few as three links, and counted servers that were down.
  It now probes all running servers first.
- **Tests.** `ReadSeesWriterThatMissesHalfOfTheServers`, `ReadSeesWriterThatMissesOneOfTwoRunningServers` and
  `ReadWaitsForWriterThatMissesAWholeGroup`. Two scenarios had relied on the bug to prevent a handover. In
  `TimeoutOfOnePrimaryHidesNoWrite` the writer now misses a whole group, and the read must wait for 60 s instead of 15.5 s. In
  `SuspensionWaitsForTheRenewalsOfOtherPrimaries` it misses two of three servers. Both still fail without their rules.
- **Cost.** While a client misses all members of a group, or several clients together miss more servers than the limit, calls on their
  open files in those groups can wait until the link returns or an operator evicts the session. The wait used to end after 17 s.
