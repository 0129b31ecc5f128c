# Keeping an absent client's records

## Problem

In 0.2.0 a primary could take a lease from a silent client only by ending its session. A writer that was cut off for 25 s
lost all 8 of its unsaved records when another node mapped the file, copied it with sendfile, extended it, wrote the next
block (which lay in the writer's speculative lease), or updated a header that the writer had only read. After a failover
any write to the file did it, because the new primary did not know the leases. In a survey that is every failover.

The hard part is evidence. When the client returns, some primary must know exactly which of its bytes were written since,
although that primary may be two failovers away from the one that granted them.

## Options

Only the last was built. The others failed on paper.

| Option | Why not |
|---|---|
| The primary remembers the ranges that it took | Lost in a failover, and a new primary does not know what it takes |
| Log every grant while a session is absent | A grant is not a write: a neighbour's speculation would drop records. Patternless writers would log one per record |
| Replicate leases | A commit per grant and release on the healthy path |
| Reclaim only holes | Exact for a survey, but loses every rewrite of another node's bytes |
| Compare the chunk's version | 22 records share a chunk, so it has always changed |
| Stamp each extent with the newest pending suspension | Chosen |

The stamp uses the upper 32 bits of the writer field, which resync, repair and compaction already carry. So no stored format
and no replication message changed, and it is 0 while nobody is absent. Generations come from the counter of session IDs,
which a metadata recovery already advances. Truncations leave no extent to stamp, so the manager records them.

Suspension takes all leases, not only the contested ones. That costs a returning client one request per unsaved range, and
leaves one path instead of two. It starts at the session timeout and not when bytes are needed, so that a later failover
need not wait out the 10 s of a renewal that the old primary might have given.

The client's unsaved bytes must leave the flusher. If they stayed, a truncation's revoke would wait for their flush, and
their reclaim for the truncation.

## Costs

A suspended client needs a manager to resume. In 0.2.0 it could return to the servers alone.

## Checks

`test_suspension_rules.py` was written before the code. It has 356,100 states and finds a trace for each of 8 removed rules.
The simulator's checker now permits a loss only on the bytes that another write or a truncate contests, and an early expiry
only for a session with a lock.

## Partitions

One primary's timeout used to end a session, and to hide its writes from readers. Now the first suspect is the link, because
moving a primary loses nothing. A client that misses most servers reports none of them, or one broken network card would move
every primary.

The old rule for a cut-off manager compared the servers that it heard with those that were up. Each failure report from its
own side lowered the second number, until one server of seven was "most". The count now includes servers that are down. Heartbeats
are 0.5 s apart, so after a partition some servers look silent before others. A report therefore counts only if half of the
servers were heard within 0.7 s.

That rule stopped a simulator seed in which three of five servers were destroyed. A manager cannot tell that from a partition,
so `remove-server` now accepts a silent server that is still marked up.

## Results

Real processes in network namespaces: seven servers, test build, tmpfs, a loaded machine.

| Fault | Result |
|---|---|
| A writer is cut off for 25 s while another node performs one of nine actions | 8 of 8 records kept and fsync succeeds, in both runs of each |
| A failover 40 s after a reader died | Longest call 0.5 s |
| A writer misses one server | A reader gets all 60 unsynced records, after 9.4 s |
| No client reaches one server | Longest call 3.8 s, and status reports it |
| Managers are cut off with one server for 135 s | No session ends |

The third and fourth ran with `span_mib = 1` and 48 groups, so that the server was certain to lead some of the file's chunks.
In one of two runs of the last, one server was marked down: the test took a second to cut all links, and the manager still heard most servers.

## Details of the design

These describe commit cb35149c.

### Suspension

| Step | Manager | Servers |
|---|---|---|
| Start | It has not heard of the client for `session_timeout`, or finds it [unresponsive](forwarding.md#broken-links) | Process none of its requests, and keep its leases. They still answer probes and relay keepalives |
| Fence | Counts a group as fenced one renewal after its first report of a refusal, so changes of primaries restart no wait | Each serving group reports that it refuses the session, and when the session's renewals there have run out |
| Suspended | All groups are fenced. The session gets a new **lease generation** | Drop its leases and keep its locks. New primaries do not wait for its report |
| Resumed | It hears of the client again | Tell the client its generation, and accept only connections of that one (L12) |

A client that returns before the last fence keeps its leases, and reads wait for it as soon as their server hears it. In both cases it resumes only through a manager.

### Reclaim

A client that learns of a new generation gives up all leases and clean bytes, and sets its unsaved bytes aside. It
then asks for a lease on each range, naming the generation in which it accepted them. The request revokes other leases
as a write does. The grant excludes the **superseded** bytes (L13):

| Superseded by | Evidence |
|---|---|
| Another session's write | The extent's **stamp**. While any session has bytes to reclaim, primaries store the newest such generation with each extent, in the upper half of its writer field |
| A truncation | The manager records its size with each such session that has the file open |
| An accepted loss of the group | The map. The stamps may be among the lost data |

The client flushes the granted bytes and drops the others, which fails the file's open handles (P7). Until then fsync and
size queries wait, and so do writes and cached reads in the affected groups. Its next renewal tells the manager
that it has finished, which ends the stamps and the records.

A write counts from when it is saved. If two suspended clients have unsaved writes to the same byte, the first to return
keeps it. A flush whose acknowledgement was lost counts as unsaved.

### Locks

A lock request that conflicts with a silent session's lock ends that session (L10). A new primary does not know a
suspended session's locks. Before it grants one on a file that the session has open, the manager records the file. If the
client then returns with any lock on that file, its session ends. Until it has checked that, the manager holds its truncates and
namespace changes.

A session keeps its locks while a truncation that it requested is queued or running, because that could erase the next holder's
writes. The manager records no file for it meanwhile. If it is expiring, it is suspended first, since the truncation may need its leases.
That needs no support by its client. A session that is closed meanwhile expires instead.
A client that disconnects saves its writes at once, but closes its files only after its truncations. After 30 s it leaves the session to expire.

A lock test (`F_GETLK`) revokes nothing. At a new primary it depends on the sessions that have the file open and have not reported:

| Case | The test |
|---|---|
| A known lock conflicts | Returns that lock |
| Such a session is silent | Waits until it reports or ends, or a lock request revokes its locks |
| The manager has heard such a session for 20 s | Fails with `ENOLCK`, because that session may never report or end |

A session also ends if over 4,096 truncated and locked files are recorded for it.
