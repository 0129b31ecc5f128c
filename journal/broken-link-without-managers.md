# Without managers, one broken link hides a write

- **Found by** an independent tester, a model, in a recorded history.
- **Symptom.** The managers are cut off, and a writer misses one server but reaches the others. After 15 s another node reads the old
  bytes of a write that had returned. Nothing is lost.
- **Cause.** Without a manager, a primary lets reads skip a writer on its own judgement, so that a dead client does not stop them.
- **State.** Open, with no attempt. The primary could first ask its backups whether they hear the client.
- **Test.** `BrokenLinkWithoutManagersHidesNoWrite` is expected to fail.
