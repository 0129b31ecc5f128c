# A lock holder that misses three servers, but not most, keeps its locks

- **Found by** an independent tester of sessions and locks, a model.
- **Symptom.** A client was cut off from three of six servers and unlocked 24 files. Another node's blocking locks on four of them
  still waited after 70 s. With two or four servers they were granted within 14 s.
- **Cause.** The manager moves the primaries of at most two servers, or of fewer than half. It ends a holder's session only if that
  misses more than half. A group whose three members are all unreachable has no other primary either.
- **State.** Fixed by [forwarding](../../decisions/forwarding.md).
- **Test.** `HolderThatMissesHalfOfTheServersBlocksNoLock`.
