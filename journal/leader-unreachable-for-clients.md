# A leading manager that no client reaches does not resign

- **Found by** an independent tester of the core, a model.
- **Symptom.** The clients were cut off from the leading manager, and the servers were not. File creation stalled for the whole 60 s
  of the one run, and status said Healthy. With the servers cut off too, another manager took over.
- **Cause.** A leader's resignation depends on its contact with the servers. It ignores that all sessions arrive only as relayed
  keepalives.
- **State.** Open, with no attempt.
- **Test.** `LeaderThatNoClientReachesIsReplaced` is expected to fail.
