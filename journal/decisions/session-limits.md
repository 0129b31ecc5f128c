# Sessions without managers, and two time limits

## Problem

At 0270fed one manager grant, valid for 10 s, allowed a client to use its cache, and another allowed a
server to serve. Managers cut off for 25 s gave every writer `EIO`. A client cut off for 15 s lost records
that nobody needed. A dead client that had never opened a file stretched a failover from 0.3 to 9.5 s.

## Who renews a client

Only the last option was built. The rates are calculated for 1,000 clients and 320 servers.

| Option | Why not |
|---|---|
| Any one server renews the whole session | A primary cannot know that the client has stopped writing, so skipping a dead writer needs a manager |
| Every primary, periodically | 100,000 messages a second while idle |
| Every response renews its group | A fleet writer touches a group every 6 s, so many writes would wait a round trip |
| Every primary for all its groups, only when the cache is used, with the next message | Chosen. No idle traffic; one round trip after 10 s without use |

The servers' manager lease existed so that a session could end without a server that the manager cannot
reach. Now every group must report a fence instead, from a primary that serves, which by R3 excludes its
predecessors. The price: no session ends while some group does not serve.

## Which files a grace period covers

| Option | Why not |
|---|---|
| Replicate leases to the backups | Byte-exact, but a replicated write for each grant |
| Open files in etcd and in the map | A 7 ms transaction and a broadcast for each open |
| Open files in the leader's memory, saved when the client falls silent | Chosen. One round trip for each open |

So a writer that misses a failover loses its session to any other writer of the same file after 10 s, though
their bytes differ. Replicating leases is the remedy, if that double fault turns out to matter.

## Evidence

`tests/models/test_lease_rules.py` came first: 194,076 states for renewals, fences and the grace period, and
27 for the manager's timers. Each of 18 weakenings has a counterexample. It has one client, one group and one
failover, and no clock drift.

`tests/faults/outages.py` at 9ec5fe7, one run each: -O1 build, five servers on tmpfs, four writers at five
records a second and two readers, half of them on mounts, on one busy machine. No call failed, every record was
read, and no server was marked down.

| Fault | Slowest write, fsync, read, lock, fstat in s |
|---|---|
| Managers cut off for 300 s | 0.05, 0.02, 0.04, 0.16, 0.25 |
| Managers paused for 300 s | 0.02, 0.02, 0.04, 0.18, 0.25 |
| Managers killed for 300 s | 0.05, 0.03, 0.05, 0.16, 0.25 |
| Two writers cut off for 60 s: the others | 0.01, 0.03, 10.04, 0.02, 0.03 |

The two writers waited 62 s and lost nothing. With an idle client and a server killed together, the slowest
write of a survey took 0.28, 0.20 and 0.49 s in three runs.

## What the model missed

- **Size queries depended on the manager.** After a map snapshot a server took its own revision as the end of
  every file's last truncation. While another server had not found the manager yet, clients saw a truncation
  between the two and asked again without end. The map now carries the start of the last finished truncation,
  which every primary of that file has seen.
- **Keepalives went to primaries only.** With one group and a dead primary they went nowhere (simulator).
  The second attempt rotated over all targets, and a client still went 4.6 s without addressing its one
  reachable server. Now the target that answered last always gets one.
- **Servers do not return together.** A connection attempt that began before the partition healed can take
  4 s to be replaced, so the leader waits 10 s, not its usual 5 s, before it judges silence again.
- **A new leader counted its own wait.** It waits for the servers before it serves, and its first check took
  that time for the clients' silence (simulator, one of 6,000 seeds).

## Cost

The scale simulator with 60 servers, 240 clients and 25,600 records a second shows no renewal while idle, and
0.03 to 0.23 renewal requests per record under load. The manager handles 840 frames a second in both cases.
