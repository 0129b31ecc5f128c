# Reads miss the writes of a client that misses half of the running servers

- **Found by** an independent tester of the core, a model.
- **Symptom.** A writer reached all managers and missed three of six servers. After 17 s, another node read 2 of its 16 accepted
  records as holes. With one of three servers down and one other missed, it read 5 of 16 as holes. The writer's later fsync
  succeeded. Only a client that misses most servers should count as absent.
- **Cause.** `SessionTable::update_unreachable_servers` moves the primaries of at most two servers, or of fewer than half, and of
  none if fewer than three are up. `ReachabilityTable::is_unresponsive` then treats the handover as failed although none was tried,
  and the writer is suspended.
- **State.** Open.
- **Attempt.** A limit of half of the running servers, and of one if two run, made both tests below read the new bytes, and
  passed simulator seeds 1 to 1,000. It was not kept:
  - `TimeoutOfOnePrimaryHidesNoWrite` and `SuspensionWaitsForTheRenewalsOfOtherPrimaries` failed. They stop a server so that no
    primary may move, and need another way to prevent the move.
  - No limit helps a group whose three members the writer all misses. The resulting suspension takes its leases in every group.
- **Tests.** `ReadSeesWriterThatMissesHalfOfTheServers` and `ReadSeesWriterThatMissesOneOfTwoRunningServers` are expected to fail.
  They read only groups with a member that the writer reaches.
