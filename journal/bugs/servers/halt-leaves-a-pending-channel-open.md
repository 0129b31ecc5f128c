# A halted disk left a pending channel open

- **Found by** an independent reviewer of b43f978d, a model. No release had it.
- **Symptom.** A client opened a channel to a disk with at least four network threads, just before that disk was halted. The channel got neither an answer nor a close, so the client had to wait for its probe timeout.
- **Cause.** The accept is a submitted task, whose destruction closes the channel. `ThreadedRuntime::halt` left the submitted tasks in their queue until `stop`, which runs when the process exits.
- **Fix.** They are destroyed when the halting task ends, under the lock.
- **Test.** `PendingAcceptTest.HaltClosesAChannelWhoseAcceptWaitsForTheLock`, which timed out without the fix.
