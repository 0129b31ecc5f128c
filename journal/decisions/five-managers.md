# Five managers count a quorum

Two lost hosts can hold two of three managers, which stops every failover. The election and `ManagerLink` never depended on the count.
The supervisor of etcd did: most of its rules said "both peers" or "one peer", which are a quorum and a quorum less one only among three.

| Rule | With three | In general |
|---|---|---|
| Rejoin | Both peers serve | A majority of etcd's actual membership serves |
| Cold start | The two newest logs | A quorum of the newest logs, so that every leader needs the newest one's vote |
| Cold start while a member is missing | No directory is a restored copy | Restored copies neither start nor count, and a quorum of originals is present |
| Members without a log that run at once | One | Fewer than a quorum |
| Isolation, which stops a member after 2 s | No peer runs | Fewer than a quorum run |
| Removal of missing members from an outdated history | One | Until a quorum of the configured members is left |
| `recover` forces a quorum | One log exists | Fewer than a quorum exist |
| A record without a checksum | Two equal copies | Two or more, which are most of those read |

Keeping "all peers serve" for a rejoin was the smallest change. It fails the purpose: while one manager is dead, no restarted member could return.
A rejoin is still safe, because the forced election takes place without the member, so a quorum of the others has every committed entry.

## A livelock that three members cannot have

The model of the supervisors failed seed 1685 with five: three members took turns for ever, and at most two ran together. A member that stops forgets its
peers' logs, and waits until it has seen each of them stopped. The first member's stop let the third start, whose partner timed out just before the first could return.
A member now waits while a peer has stopped after another one started, unless its own start completes a quorum. That never applies to three.
After the change, 30,000 seeds passed with up to two blank or old disks, and 30,000 with any number.

On the real etcd, a cold start with two empty members [stalled in etcd's discovery](../bugs/metadata/etcd-discovery-stall.md), which the model lacks.

## Growth

A new manager is a blank member that rejoins, and a rejoin already added a member that etcd did not list. Two details were needed, so that the managers can start in any order.
The quorum for a rejoin comes from etcd's membership: with the configured five, a restarted old manager would have waited for three serving peers, and so would the new ones.
And a member starts with etcd's whole member list, also if its own file is older.

Nodes do not learn new managers from the cluster, so clients must restart with the new file first. One manager was never supported, because every read is compared with a second member.
