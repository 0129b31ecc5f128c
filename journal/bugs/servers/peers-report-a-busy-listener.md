# After a restart of all servers, peers reported each other

- **Found by** the reconnect storm, and traced by an independent tester, a model.
- **Symptom.** With 600 clients, and 12 servers of 2 disks on two cores, disks that the manager heard were marked down 26 times.
- **Cause.** All 158 suspicions came from the 4 s timeout for a peer's first reply. The peers' handshakes were queued behind the clients'.
  After 3 s the dialer gave up its position in that queue, and started again at the end.
- **Fix.** While TCP acknowledges, the dialer keeps such a connection for 20 s, and the first reply may take 15 s.
- **Result.** 11 suspicions, all after 15 s, and 8 marks. The longest save fell only from 43 s to 38 s, of which the servers' start took about half.
  A second run had 7 suspicions and 18 marks. The old version ran once. All ran on tmpfs, with `-O1` and a load average of 200 to 460.
- **Cost.** A server that hangs before its first reply is marked down by the manager after 5 s, not by its peers after 4 s.
- **Limits.** Handshakes are still served in order of arrival, because a listener learns the role only from the handshake.
- **Tests.** `PeersWaitForARestartedServerThatAcceptsThemLate`.
