# Fault tests on real processes: design and findings

The simulator shares its authors' assumptions and replaces sockets, RocksDB, etcd and FUSE.
`tests/faults` was written from the documentation alone and runs the real ones.
[docs/internals/fault-tests.md](../../../docs/internals/fault-tests.md) is the manual.

## Design

**What the log holds.** A hash of each read cannot be checked when several writes are legal for a
byte, and raw bytes would be 2.4 GB per campaign. Every aligned 32-byte cell therefore identifies its
write, and a read is logged as runs of (length, write ID), with literal bytes for the remainder. The
checker falls back to comparing values, because a one-byte write equals its predecessor once in 256.

**No linearizability search.** Writes are not atomic, so the promises are per byte. The checker keeps,
for each offset, the time before which writes are obsolete. Testing each literal against all writes
took 1.7 s for 3,330 calls; trying the write that set the cutoff first and dropping a redundant pass
gave 1.0 s.

**Sensitivity.** Besides the forged histories in `test_checker.py`, one run of the final read in a
real history was replaced by zeros or by an older write, 58 times. All 58 were rejected.

**Keeping the load running.** At first, client faults ran independently of the rounds. Only 129 of 316
and 99 of 303 faults began within 1 s of a saved write, because a dead client stalls everybody after a
failover (below). Rounds now wait for progress in every client thread: 236 of 304, with three times
the calls, in 283 s instead of 212 s.

**tmpfs.** The disk was shared with benchmarks, and a full disk is one remount. The cost is that the
campaign cannot lose unsynced writes.

## Campaigns

All ran on a loaded machine. None found a wrong byte, a wrong size or a false fsync success.

| Commit | Seeds | Faults | Violations |
|---|---|---|---|
| 2e0d9e4 | 1 to 3 | 57 | None |
| 2e0d9e4 | 1 to 3 | 316 | 5 manager exits |
| 2ae46b2 | 4 to 6 | 303 | 2 manager exits, 1 server abort, 1 false alarm |
| 50a1b8a | 1 to 3 | 304 | 2 manager exits, 1 server abort |
| c0bd3c8 | 1 to 3 | 304 | 2 manager exits |
| 00c04d7 | 1, through pytest | 35 | 1 manager exit |
| 9fb687c | 1 to 3 | 304 | None |
| 9f4c205 | 1 to 3 | 304 | None |
| 0377e0e | 1 to 3 | 304 | None |
| f739165, with appends, batch reads and locks | 1 to 3 | 304 | None |
| 4d2becc, with directory changes too | 4 to 6 | 303 | 1 false alarm |
| 505b7a7 | 1 to 3 | 304 | None |
| bf6e853, with stripes, write batches and six servers | 1 to 3 | 108 | 1 connect timeout (finding 6) |
| 6fc2f57, with collection and slow links | 2, 6, 7 | 115 | 1 cluster that stayed unhealthy (finding 8) |
| ea70cf1 | 2, 4, 8 | 123 | None |
| b686784, `--rate 90` | 1, 5, 7, 9 | 149 | None |
| 7edaba5 | 1 to 4 | 288 | None |
| 8575280 | 5, 6, 8 | 113 | None |

On separate machines, with real power loss, 0377e0e (20 faults, 56,154 calls), f739165 (30 faults, 115,413
calls) and 505b7a7 (the same 30 faults, 145,784 calls) had no violation.

These ran on virtual machines whose power loss drops unsynced writes:

| Commit | Setup | Faults | Result |
|---|---|---|---|
| 505b7a7 | 3 managers, 5 servers, 6 recorders (2 on mounts), one machine each, 30 faults in 205 s | Power loss of single servers, a manager and clients, of all servers, of all managers, and twice of both; kills and pauses of each role and of etcd members; two-way and one-way partitions; an old and an empty disk for a server and for etcd; a disk limited to 20 operations/s | 145,784 calls, 1.6 GB saved, 4.3 GB read, no violation at a tolerance of 100 ms or 20 ms. The longest call took 27 s: two clients died just before a cold start of the managers, which restarts the session timers |
| c3cd6b0 | 6 servers, a survey of 60 writers at full speed | Power loss of one server, then of every machine | Healthy 6 s after the restart; all 4.86 GB that were saved verify |
| Between c3cd6b0 and 7d6e242 | Two mounts | A writer is cut off for 22 s with 8 unsaved records, and a standby rewrites their slots | The writer's fsync fails with `EIO`; both nodes read the standby's bytes |

## Findings

1. **A manager exits with `Address already in use`** when it starts right after SIGKILL of itself and
   its etcd member. The first guess, sockets in TIME-WAIT, was wrong: four restarts with such sockets
   succeeded. Measured instead: etcd's `/proc/PID/exe` vanishes 9 to 15 ms before its port is free.
   The driver still restarts at once, as an operator's script would. Fixed in 9d7ebec.
2. **A server aborts on a full disk**, in an assertion of Debian's RocksDB, when another program also
   takes the space of `index/reserve`. The cause was RocksDB's info log. Fixed in 7ef8bea.
3. **`seamfs status` reported a healthy cluster** 8 s after a manager and its etcd member were killed
   (2e0d9e4). The driver therefore asks etcd itself before the next etcd disk fault.
4. **`seamfs scrub` returned silently before the scrub began** (2e0d9e4). The driver had taken its exit
   as completion, and now waits for `scrubs_running` to be zero.
5. **A dead client can stall all others for longer than the session timeout.** After a failover the
   grace period waits for every session, and each new leading manager restarts the session timers.
   With leader changes less than 10 s apart and further client faults, calls waited 51 s and 73 s.
   Leaders now record each session's silence, so the terms add up. In a simulated test with terms of
   6 s, the session was still active after four terms before, and has ended now. A cold start
   still restarts the timers: on separate machines, two dead clients and a power loss of all managers
   stalled calls for 28 s (f739165) and 27 s (505b7a7).
6. **An etcd cold start stalled for 10 s** if one of its two members was killed again. That member's supervisor
   needs the other's log summary, which a running member does not serve. The running member now stops after 2 s if
   both others are stopped. The time to a leader fell from 11.6, 14.9 and 13.6 s to 6.1, 6.7 and 5.8 s. With the
   third manager unreachable the wait is still 10 s, because an unreachable member may be starting.
7. **Mounting three missing disks lost saved data (P9).** A one-off script restarted three of six servers on
   empty directories for 65 s, and then returned their disks, as the status advises. Two stripes stayed lost.
   No client wrote meanwhile, so the cleaner must have moved them onto the empty directories. A scenario test
   showed the same loss for clients' new writes, so pausing the cleaner, the first idea, was too little. Such a
   set now takes no new stripes, and runs with three and four empty directories lost nothing. The simulator's
   `DiskSwapper` cannot find this, because with stripes it swaps the disks of at most m servers.
8. **A server reported corrupt fragments without end**, while no stripe was incomplete. Repair skipped an
   undecodable leftover if it had no intact manifest, or if an absent disk might refer to it. The logs do not show
   which applied. Both kinds are now deleted if no file refers to them; the second only if it is corrupt and the
   set has lost no more disks than it has parity.

## False alarms

The first was a connect that timed out during a 12 s loss of the manager quorum. The documentation
allows that, so the driver recorded it as an excuse, but too broad a one (below).

The second came from a new check: the final read asks `pread_wait` for bytes that it has just read, and
one such call timed out. The write began at offset 1,143,041, and its payload for the preceding offset
happened to be zero, so the cell matched although its first byte was a hole. The timeout was right. The
final read now omits zeros at the ends of a run, and asks for the whole run instead of its first cell.

## Review of the checker

A second reading, also from the documentation alone, found these holes. All are closed.

| Hole | Now |
|---|---|
| Any error of connect, after any time, was excused by a 0.1 s kill of two managers up to 10 s earlier | Only the documented errno, after the documented timeout, within the outage and its recovery |
| A mount that exited at startup was restarted without a record | It is logged and checked as a connect |
| A kill also excused the restarted recorder from exiting | It excuses the process that it hit |
| A write that was pending at a kill could appear at any later time | It precedes the writes that begin after the restart |
| `pread_wait` could time out early, or always | Not before its timeout, and not in the final read |
| `--expired-client` excused `EIO` for a whole run | Each excuse has its interval |

**Appends** reuse the byte checks: their payload repeats one cell, so it is the same at any multiple of
32, and the final read gives each its offset. The cost is that pieces of one append could be reordered
unnoticed. In a real history, 60 appends were replaced by zeros or by another ID. All 60 were rejected.

## Scripted scenarios for 0.3.0

The campaign's overlapping writes lay in spans of one chunk, and no thread read regularly enough to start
read-ahead. Two workloads and `scenarios.py` were added. The scenarios found two bugs that no simulator seed had.

**A stale `pread`.** A mount had cached a sealed file and was stopped. The seal was lifted, another node saved new bytes,
and `pread` returned the old ones without asking the mount.

| Remedy | Verdict |
|---|---|
| Lift a seal only once the sessions that cache the file have ended | The kernel keeps serving pages after that |
| `direct_io` with `FUSE_DIRECT_IO_ALLOW_MMAP` | It would allow writable shared mappings of every file (P2) |
| `FUSE_CAP_AUTO_INVAL_DATA` | Chosen. Each cached `read` sends GETATTR, which the mount answers locally under the seal's lease |

With that flag a changed modification time drops all pages, so lookups now repeat the time of the last GETATTR.
The cost of the additional request was not measured. Mappings do not send it.

**An fsync that never returned.** In a full cluster, a client waits instead of failing while stripes are being collected.
The primary reported an overwrite to the collector before it was refused, so each retry renewed the reason to wait, for
all clients. Only accepted writes are reported now.
