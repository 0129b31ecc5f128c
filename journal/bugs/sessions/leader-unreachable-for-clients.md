# A leading manager that no client reaches does not resign

- **Found by** an independent tester of the core, a model.
- **Symptom.** The clients were cut off from the leading manager, and the servers were not. File creation stalled for the whole 60 s
  of the one run, and status said Healthy. With the servers cut off too, another manager took over.
- **Cause.** A leader's resignation depends on its contact with the servers. It ignores that all sessions arrive only as relayed
  keepalives.
- **Fix.** A leader resigns after 15 s of relayed keepalives without a direct renewal. Each manager does so at most once in 10 minutes,
  because the clients may reach no manager at all, and each term restarts the replacement timeout of lost servers.
- **Test.** `LeaderThatNoClientReachesStillServes`.
- **Cost.** Up to three needless failovers in 10 minutes while all clients miss all managers.
- **Limit.** The leader stays if one client reaches it, or if no client has a session yet. `ClientThatAloneMissesTheLeaderIsServed`
  and `FirstClientThatMissesTheLeaderGetsASession` showed that.
- **Later.** [Forwarding](../../decisions/forwarding.md) replaced the resignation, and all three pass.
