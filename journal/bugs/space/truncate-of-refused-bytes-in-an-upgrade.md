# A truncate of refused bytes waits during an upgrade

- **Found by** an independent tester of the [cancelled truncation](../sessions/truncate-outlives-its-lock.md), a model, in the simulator only.
- **Symptom.** The disks were full and format 3 was not enabled yet. A truncate of a file with refused bytes did not return in 60 s.
- **Cause.** Without format 3, `CallbackTracker::transmit` sends no `truncated_range`, because the manager may cancel the truncation.
  The revoke then waits until the refused bytes are saved.
- **State.** Open, with no attempt.
- **Test.** `OldServerTest.TruncationOfRefusedBytesNeedsNoSpace` is expected to fail.

**Since 0.4.0** [no older node can join](../../decisions/no-mixed-versions.md), so the cases that needed one have ended.
