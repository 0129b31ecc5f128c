# A new primary's handshakes delayed fsync for seconds

- **Found by** the survey at its peak, whose longest fsync took 3.1 s with 1,000 writers and 8.5 s with 2,000.
- **Cause.** A demotion moved a group to a server to which no client had a socket for requests. All connected at once. A handshake costs the server 1.2 to 1.5 ms,
  on one thread with a low priority, and each commit waited for its own. The load then got the successor demoted too.
- **Fix.** Requests use the socket for fragments while their handshake is late. [The decision](../../decisions/slowest-requests.md) has the trace and the gains.
- **Tests.** `LateHandshakeTest`, on real sockets, because the simulator has no handshakes. `ChannelsThatOpenAndCloseTogetherShareTheLock`.
