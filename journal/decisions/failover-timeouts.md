# Failover timeouts and rebuild throttling

The targets are a longest fsync of 1 s when a server is killed and 2 s when it is paused, without
false failovers on a saturated machine. All runs used `bench/failover.py` on six local servers, while
other work shared the machine and its disk. No run had an error or a wrong byte.

## Silence timeout

| Timeout | Load | Load average | Longest fsync after a pause, s |
|---|---|---|---|
| 1.2 s | 400 MB/s, fsync every 8 records | 96 | 1.44 |
| 1.2 s | 580 MB/s | 49 | 2.35 |
| 0.9 s | 580 MB/s, while unpaced 1,000-writer runs reached only 440 to 490 | 102 to 120 | 2.17, 2.28, 1.34 |
| 0.9 s | 70% of the peak measured just before | 32 to 41 | 1.22, 1.01, 1.34, 1.12 |

The rows differ in load as well, so they do not isolate the timeout. I had counted only detection
and recovery, but the writes that queue during the stall take several hundred milliseconds more to
drain. With 1,000 writers at a load average of 97, two runs of 3 GB logged no silence of 300 ms or
more, so 0.9 s keeps a margin of three. It is not lower because two consecutive TCP retransmissions
cost about 0.6 s on a real network.

## A kill that seemed to skip the lease

Some tries showed a longest fsync of 0.24 s, and one with 8 slow writers 13 ms, although a successor
must wait at least 0.4 s. Eight interleaved writers at 10 MB/s stay in one chunk for 100 ms and can
miss the failed primary altogether. With a file per writer and an fsync after each record the longest
was 0.50, 0.40 and 0.41 s. I did not establish why 400 writers also missed the start of the stall.

## Rebuild

One unpaced run each, with 100 writers and 10 readers, the fault after 3 of 9 s, load average 80.

| Fault | MB/s in the seconds before | MB/s afterwards | Fully replicated after |
|---|---|---|---|
| Kill, then `remove-server` | 833, 966, 903 | 567, 763, 778, 763, 763, 718 | 9.3 s |
| Add a server and drain another | 760, 942, 808 | 502, 504, 498, 542, 558, 570 | 9.9 s |

The rebuild kept 0.84 of the rate after its first second. Adding and draining kept only 0.63. The
likely cause is that most groups write four replicas to the one disk while they move; live writes
are not throttled, only copies. Moving fewer groups at a time would lower that cost, but each
waiting group has more to copy; I did not try it. Both runs finished only after the writers had
stopped. The six remaining servers ended within 9% of each other in stored bytes.

## Ten tries on separate machines

Four tries on one busy machine (commit dd3980b) had given a longest fsync of 0.24 to 0.40 s for a kill and 1.01
to 1.34 s for a pause. [Earlier measurements](../measurements/earlier-measurements.md#failover) has the series of ten. The first attempt at it, on six servers, was
worse and is not the one reported there:

- After the ten kills the cluster no longer held the paced 215 MB/s: it saved 196, then 140 MB/s. We did not find
  out whether a slower host or the deletion of the previous 20 GB file was the cause.
- Saturated, the returning server had not caught up a minute after the third pause, so only three pauses ran. The
  longest fsync took 1.85 s.
- The ten cuts ran on a fixed schedule, 11 s apart, against a different server each time. With resyncs that slow
  they presumably hit groups that had only two members, and the longest fsync took 8.2 s.

The repeat on 24 fresh servers recorded the number of degraded groups every second. It was back at zero before
18 of the 19 later faults. No byte was wrong in either attempt. The lesson is that a resync has no minimum share
of a saturated cluster.

## Details of the design

These describe commit cb35149c.

### Servers and targets

The map lists targets. A target's ID is its server's ID plus 65,536 times its disk index. All targets of a
server have the incarnation of its process, and one heartbeat reports on all of them. Targets report each
other's failures. The manager weighs those reports between servers, and marks down the targets that they
name, or all of a server's targets if it has lost contact with the server too.

Timers run only while the leader can process requests, so its own pause or an etcd outage counts
against nobody. A new leader restarts them. Reports about other servers count only while the leader
[hears half of the servers](session-limits.md#a-manager-in-a-minority).

| Event | Condition |
|---|---|
| Down | It reports itself, or its server reports it as failed, blocked for 5 s, not yet open or not configured |
| Down | One report, and its manager connection is closed or has been silent for 1.2 s |
| Down | Two reports that are 0.1 s old, from servers that each report fewer servers than report it |
| Down | A report repeated for 1.5 s: the end of that link with the most reports by and about it |
| Down | No heartbeat for 5 s; 2.5 s with a closed connection; 10 s at the start of a term. Never while half of the servers are silent for 1.2 s, or for 10 s afterwards, unless the loss of one failure domain explains that (L11) |
| Up again | A heartbeat, while neither it nor two peers have reported it within 1.2 s |
| Held down | 0.5 s if it kept sending heartbeats; doubles, up to 16 s, with each failure within 30 s of a recovery |
| Out | Down for `replacement_timeout` (60 s) |
| Out | Flapping for as long, unless over a tenth of the hosts flap with it, which indicates overload |
| Out | Its server has started four or more times over `replacement_timeout`, until one process has run for 30 s |

A heartbeat from a new process starts a new incarnation. While the previous process is in contact
the new one is refused with `EAGAIN`; a process that has been replaced is refused with `EEXIST`.
`seamfs status` shows both addresses.

A group of format 1 names only its servers. When such a server first registers, it lists the groups on each
of its disks, and the manager rewrites their members to those targets. No data moves for that. A member
whose group is on none of them takes no part in a recovery until its disk returns.

### Failure detection and leases

A target has one control and one data connection to each target with which it shares a group. A
reply to a heartbeat grants the backup lease for all groups that the sender leads. A primary needs that of a quorum. A backup that has
learned of a new primary puts that revision in its replies, and the old primary has no lease until
its own map has reached it.

A target reports a silent peer to the manager. As a primary it also asks to remove that peer from
its in-sync sets, so a partition between two servers ends service for neither. Time during which a
server did not run counts as at most 200 ms of its peers' silence.

| Timeout | Value |
|---|---|
| Heartbeat interval | 100 ms |
| Backup lease | 500 ms, of which the holder uses 97% |
| Silence before a peer is suspected | 0.9 s, and up to 4.5 s while most peers answer late: five times the median of their recent delays; 4 s before its first reply, or 15 s while TCP acknowledges; 150 ms if it refuses connections |
| Repetition of a failure report, of an in-sync request | 300 ms, 200 ms |
| Replacement of a silent connection | Control 3 s; data 8 s, with a keepalive each second; 3 s before the first reply |
| Time without a completed write, and with one operation the oldest in progress, after which a target reports itself and stops answering heartbeats | 5 s, plus 0.5 s for each pending MiB up to 16; 60 s for reads while writes complete |
| Interruption before `seamfs status` counts a group as not serving | 2 s |
| Fetch of a chunk for repair | 5 s for each of 12 attempts |
