# A client that reaches one server and no manager blocks other nodes

- **Found by** an independent tester of the core, a model.
- **Symptom.** A client with unsaved records and locks in 12 files reached one of six servers and no manager. Another node's reads
  and writes of 9 files, and all 12 locks, still waited after 80 s. Primaries moved every 3 s. With reachable managers, all calls
  returned after 13 to 17 s.
- **Cause,** from the code and the manager's log. Relayed keepalives keep the session alive but carry no `is_isolated`.
  `ReachabilityTable::list_unreachable_servers` therefore marks the servers that report the client as overdue in turn. Each move restarts
  the new primary's timeout of 10 s, so the suspension never completes.
- **Fix.** Once most running servers report a client as overdue, no primary moves for it.
- **Test.** `WriterThatReachesOneServerAndNoManagerBlocksNoRead`.
- **Open.** Its locks still block other nodes, and so do its bytes if at most half of the servers wait for them.
