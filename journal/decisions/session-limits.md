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

## Details of the design

These describe commit cb35149c.

### Sessions

The leader hears of a client through its renewals, or through keepalives that servers relay. While it
does not hear most servers, it restarts the timers of all sessions (L11).

| State | Condition |
|---|---|
| Silent | Not heard of for `session_timeout` (10 s, plus 3%). The next contact ends this state |
| [Suspended](session-suspension.md#details-of-the-design) | Silent or unresponsive. It has no leases |
| `EXPIRING` | Silent, and a primary reports that another client needs its lock (L10) |
| `EXPIRING` | Not heard of for `session_hard_timeout` (120 s), or evicted by an operator |
| Ended | Closed, or `EXPIRING` and [fenced](session-limits.md#session-expiry-and-failover) by every group (L5). No session expires fully while a group does not serve |

A client declares a file to the leader before it uses it, which costs an open one round trip and no
transaction. It withdraws closed files within a second, and sends its whole set to each new leader. The
set is written to etcd only when the client has been silent for 2 s, and only if it has at most 1,024
files. A session whose set the leader does not know, or that has more than 16,384 files open, counts as
having every file open in a grace period (L7). The limit is 1,000,000 open files per session.

From 2 s on, the leader records a session's silence once a second, and clears it in the transaction that
precedes a renewal's reply. A leader that saw its predecessor serve continues from that record, but gives the
client at least 2 s to reconnect. After a cold start the timers begin anew.

### Renewals

A client reads from its cache or accepts a write only under a **renewal** by the group's primary
(L6). A renewal covers all groups that the target is serving, for the session timeout from the
sending of the request. The client uses 95% of that time and the primary assumes 103%. When the cache
is used after a third of it, the next request travels with the next message to that target. A client
that does not use its cache sends none, and pays one round trip when it starts again.

A client whose manager has not answered for two renewal intervals sends **keepalives** instead: each
interval, to the target that it heard last and to four other servers in turn. They tell the manager that the
session is live (L10), and send the client their map if a primary has changed. Once a target answers that
it reaches the manager, the client keeps using it too.

### Session expiry and failover

A primary finds a session **silent** when the map says so. Without a manager, it also does when the session
has owed a callback receipt or a report for 10 s. One second is enough for a receipt if the session has sent nothing for 20 s. Its
next message ends that, and so does a [relay by a peer](forwarding.md#broken-links). A silent session whose renewals have run out is **out of contact**. A new
primary assumes that its predecessor renewed every session just before the takeover (L9).

| Another client's request | If the holder is silent |
|---|---|
| Coherent read or extent list | Gets the saved bytes once the holder is out of contact |
| Write, mapping or truncation that needs its bytes | Waits until the session is [suspended](session-suspension.md#suspension) |
| Conflicting lock | The primary has the manager expire the session (L10). The request waits for that, also a non-blocking lock |
| Any other, including a lock test | No effect. At a new primary, a lock test [waits for the holder's report](session-suspension.md#locks) |

When the map shows a session as `EXPIRING`, a server refuses its connection, drops its waiting
requests and keeps its leases. Each serving group reports a **fence** once the session's renewals
there have run out, and the session ends when all groups have, or one renewal after all have reported that they refuse it.
At `ENDED` a server drops the leases
and locks, and completes the session's callbacks (L5). A flush that was ordered earlier still commits,
and reads and size queries wait for it, so it cannot appear later.

A new primary has an empty lease table. A file's **grace period** lasts until every session that is
older than the lease epoch, and may have the file open, has reported, ended or been suspended (L7). After 50 ms the
primary asks the manager for the open files of the sessions that have not reported. Until it knows
them, every file counts as open. A listed session is awaited only once a request names one of its files. The primary then asks again
every 500 ms, because a client that has closed the file sends no report.

| In a file's grace period | Requests |
|---|---|
| Served | Flushes under reported leases, releases, unlocks, `WAIT` reads, size queries of files with many writers |
| Waiting until the unreported sessions are out of contact | Coherent reads, extent lists and other size queries |
| Waiting | Lease and [lock](session-suspension.md#locks) requests, the end of `FREEZING` |

A client acknowledges the receipt of a callback apart from its completion, which may take any time.
The 10 s do not include time in which the group did not serve, or the server was stalled, had paused
the connection for its own load, or was transferring file data on it. After them the primary reports the
session to the manager, which [tells the client, or suspends it](forwarding.md#broken-links).

On a slow link, one frame can outlast these timeouts. While its parts arrive, the receiver sends an empty batch: a server every 0.5 s,
a client every second. For the client, a part or such a batch answers its probe. For the server, either stops the 10 s for 3 s.
Parts of a connection's first frame also restart the timeout for its hello.

### A manager in a minority

While a manager hears fewer than half of the servers that are not out, it marks no server down or out on others' reports or
for silence, and suspends or expires no session (L11). If those servers are lost for good, `seamfs remove-server` removes them.
With exactly half, a peer's report still marks a server down. If no silent server is in a group, none is reported, and the same
command is needed; `seamfs status` asks for it. A drained server, which is in no group or stripe set, is not counted at all.

None of this applies if one failure domain has several silent servers, or the only one, and the manager hears most servers
outside it, in at least two domains. It then marks all silent servers down, however many they are.

### Session timing

| Event | Time |
|---|---|
| Renewal at the manager | Every second, or four times per session timeout if that is shorter |
| Validity of a renewal | 95% of the timeout, counted from when it was sent. Open files depend only on [renewals by the servers](session-limits.md#renewals) |
| Validity of [inode leases](revocable-inode-leases.md#inode-leases) | 3 s, counted from when a granted renewal was sent |
| `seamfs_fstat` without a manager | The first call that has no valid lease waits for the end of that time, and at least 250 ms. It and later ones return the last known mode and owner, with the current size |
| Namespace calls while the session is not valid | Held, then sent under the renewed or the new session |
| Namespace calls after a manager failover | Resent with the same request ID, and applied once |
| Wait for the manager's answer to a clean close | 2 s. Without it, the session expires |
