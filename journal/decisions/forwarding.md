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
