# A concurrent chmod cancelled the removal of set-ID bits

- **Found by** an independent tester of [the previous fix](set-id-removal-undoes-a-chmod.md), a model. No release had the bug.
- **Symptom.** A user writes a set-ID file while the servers are paused for 6 s. Another node then changes one other bit, as
  `chmod o-r` does. The file keeps its set-ID bits.
- **Cause.** The manager refused the removal's outdated mode with `EPERM`, which the client took as success.
- **Fix.** The client reads the mode again and retries, for at most 32 attempts. After those an `open` fails with `EPERM`, and a
  write leaves the removal to the next write.
- **Cost.** Two manager requests for each retry. A `chmod` that sets the bits on purpose while a removal is pending loses them.
- **Test.** `SetIdRemovalTest.ClearsTheBitsOfAModeThatAnotherNodeSetsMeanwhile`.
