# A client that reaches one server and no manager blocks other nodes

- **Found by** an independent tester of the core, a model.
- **Symptom.** A client with unsaved records and locks in 12 files reached one of six servers and no manager. Another node's reads
  and writes of 9 files, and all 12 locks, still waited after 80 s. Primaries moved every 3 s. With reachable managers, all calls
  returned after 13 to 17 s.
- **Cause,** from the code and the manager's log. Relayed keepalives keep the session alive but carry no `is_isolated`.
  `ReachabilityTable::list_unreachable_servers` therefore marks the servers that report the client as overdue in turn. Each move restarts
  the new primary's timeout of 10 s, so the suspension never completes.
- **Fix.** Keepalives carry `is_isolated`, and servers relay it, so the client is treated as one that reaches a manager. Also, no
  primary moves for a client that most running servers report as overdue.
- **Tests.** `WriterThatReachesOneServerAndNoManagerBlocksNoRead` and `HolderThatReachesOneServerAndNoManagerLosesANeededLeaseAndLock`.
- **Cost.** Such a client loses its session if another node has waited 13 s for its lock. Two messages have a new field, which 0.2.0 ignores.
