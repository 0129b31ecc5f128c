# A group stalls beside a running drained server

- **Found by** a sweep of the simulator: seeds 50002321 and 50005636 hung in `get_size`.
- **Symptom.** Drains leave three servers in use, and two of them are lost. Every call waits for good, also after `accept-loss`,
  although a drained server runs and could hold the second copy. Nothing is lost.
- **Cause.** The planner used a draining target only in place of one that is out. A [drained server](stopped-drained-servers.md)
  counts toward no majority, so the manager hears one server of three, and marks none out (L11).
- **Fix.** The immediate replacement for a group that cannot commit may be a draining target, if no other can take the copy.
- **Tests.** `DrainedServerTakesSecondCopyOnlyWhileTwoHoldersAreDown` and both seeds fail without the fix.
- **Cost.** A drained server that still runs can get replicas again, until three other servers are up.
- **Related.** Seed 50007019 hung in the same call with `--mode beyond`, by an error of the simulated operator. Of six servers, one was
  drained and three were lost. The status asked for `remove-server`, but the operator counted the drained server toward the majority.
