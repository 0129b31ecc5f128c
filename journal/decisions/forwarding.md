# Clients go through another node instead of moving primaries

The manager used to weigh the clients' reports of broken links, and moved primaries away from the servers that they missed. That cannot satisfy
conflicting partitions: three idle clients that each missed another member of a group blocked its writers. It did nothing for a client that
missed the leader. And under overload the reports were false, and each move caused more of them.

| Option | Result |
|---|---|
| Weigh the reports better | No choice of a primary reaches all of those three clients |
| A server forwards requests | The primary must trust the relay with the client's identity, and every kind of message needs a second path |
| A server forwards the bytes of a socket, and TLS runs end to end | Chosen. Servers and managers see an ordinary connection, so fencing and permissions are unchanged |

The choice of the path is a state machine above the `Network` interface, so the simulator runs it too.

A client without a map knows no server. Managers therefore forward too, to each other.

An idle link is probed only every 0.2 s for each primary, so a client of a large cluster would notice a broken one after most of a minute.
The manager now passes on a primary's report that it waits, and the client probes that link at once.

The relay of contacts between servers stays. Without managers a primary skips a silent writer after 10 s, and a client may need longer than that to find a working relay.

With real processes, a firewall dropped three clients' packets to two of six servers and to the leader for 16 s. The survey kept its mean rate with no wrong byte,
the longest fsync took 9.1 s, no server was marked down, and status named the three links until the repair (tmpfs, busy machine).

## Not bypassed: slow paths

A client cannot tell a slow path from its own slow downlink, or from a server whose link is saturated. In the last case, forwarding adds
traffic to the servers in the middle of an overload. So only a path that is not acknowledged is replaced.

## Details of the design

These describe commit cb35149c.

### Broken links

A client repairs its own paths (L14). `PathSelector` sends its connections to a node through a **relay**, which
[forwards](forwarding.md#forwarding) the bytes. Any server relays to servers and managers, and a manager to the other managers.

| Observation | Reaction |
|---|---|
| A connection is given up after 2 s of silence or more, and TCP gets no acknowledgement. Or a server that is up has refused connections for 5 s | The next ones use a relay, preferably a node that has just answered. `seamfs status` names the link |
| A forwarded connection is silent | A second relay, and then the direct path again. After an error, the direct path at once |
| A probe of the direct path, every 4 s, is acknowledged | The client returns. If that path fails again, the next return waits for 4 s, doubling to 5 minutes |
| No link of the client works | It probes all running servers. After 5 s without an answer it tells the manager that it is **isolated** |
| A primary has waited 10 s for a client that the manager hears | The next grant names the primary, and the client probes it |
| A primary has waited 13 s, and the client is isolated | The session is unresponsive |
| A blocking lock request has waited 13 s without a message from the holder, which has been isolated for the session timeout | The holder's session ends |

A node that is only slow still acknowledges, so overload changes no path. If no relay helps, calls that need the client wait for a link (P6).

A primary lets reads skip a writer on its own judgement only after it has had no manager for 10 s, and no peer has
relayed the writer's contact for 10 s (L9). A client with open files asks for that every second once its probe of a primary has
been unanswered for 2 s. It asks each target that shares a group with the primary, and they name the session in their next
heartbeat reply. It also asks two servers that answer it. If those share no group with the primary, they connect to it. Without a manager it probes every idle link after 4 s.

### Forwarding

A client can append a `HOST:PORT` to its greeting. The listener then connects there, and `seamfs-forward` copies bytes in both directions. The client runs
a second handshake over the socket, so the relay can neither read nor forge a message, except on a data connection without
`encrypt_payload`. A server forwards only for clients that are not revoked, and only to
the servers in its map and to its managers. A manager forwards only to the `managers` of its configuration. Otherwise they close the socket.
