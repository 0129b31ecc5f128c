# A second process replaced a running server at a manager failover

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After a restart of the leading manager, a refused process with a server's ID became that server, and the real one exited.
- **Cause.** A new leader has no connections, so it admitted the first heartbeat of each ID.
- **Fix.** A process at another address is admitted only after the registered one has been silent for 1.2 s, also in a new term.
- **Limit.** A server that needs longer to reach the new leader is still replaced. The wait must end before the 3 s after which a leader without
  servers resigns, or a cluster whose addresses have all changed could not start.
- **Test.** `SecondProcessWithSameIdReplacesNoServerAtAFailover`.
- **Cost.** A server with a new address can start 1.2 s later.
