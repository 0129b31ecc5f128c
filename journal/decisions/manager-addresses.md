# Managers move by name

etcd stores each member's peer URL in its data, and only a quorum can change it. A cluster whose addresses all change therefore never forms a quorum again.

| Option | Verdict |
|---|---|
| Host names in the URLs | Chosen. etcd stores no address. It cannot bind a name, so it binds `listen_host`. Resolving the own name was rejected, because Debian maps it to 127.0.1.1 |
| A member updates its own URL when it serves or rejoins | Chosen. It gives an existing cluster names, and moves one manager at a time |
| `--force-new-cluster` on the newest log | Not built. It is known to discard entries above the member's own commit index, which can lag behind an acknowledged change |
| Append membership changes to etcd's log | Not built. It would write a private format |
| Empty directories and `seamfs recover` | Exists already, and is the way for addresses that have all changed without names. The manager's log says so |

Members are now identified by name instead of URL. `seamfs init` reissues a manager's etcd certificate for a new host and keeps the previous hosts in it, because peers dial the stored URL until it is updated.

etcd also compares a peer's source address with its certificate, for names through DNS ([etcd pull request 10524](https://github.com/etcd-io/etcd/pull/10524) added the flag that skips this).
A host with several addresses can fail that check, so it is off. Only managers have certificates of etcd's authority, and the client port never had the check.

`test_manager_addresses.py` runs all three ways on etcd 3.4.23 with loopback addresses. A name whose address changes while the cluster runs is not tested.
