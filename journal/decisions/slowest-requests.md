# The slowest requests

With 2,000 unpaced writers [the longest fsync took 8.5 s](../measurements/where-the-time-goes.md#the-peak), without a fault. The target is 2 s. **It is not met:** the runs below reached 4.0 to 5.4 s, and [the full size](../measurements/where-the-time-goes.md#the-peak-with-2000-writers) 3.9 s.

## Where the time goes

A temporary patch logged each request above 500 ms with its stages, each slow handshake, and each demotion and change of primary.

**Question for one machine: what does a change of primary cost?** 32 vCPUs, 48 servers on tmpfs, 600 writers at 900 MB/s, one run. A primary was paused for 0.7 s.
Within 7 s, seven more servers were demoted, all of them primaries, five for delays of 59 to 80 ms. Commits took up to 2.7 s, as long as their clients' handshakes.

1. A demotion moves a group to a server that has no socket for requests from any client.
2. All clients connect at once. A handshake costs the server 1.2 to 1.5 ms, on one thread with nice 5. That is 3 core-seconds for 2,100 clients. Commits wait for their own handshake, and lease grants for the last one.
3. The successor is late meanwhile and is demoted too, so an fsync can wait for several handovers.

**Question for separate machines: is that what happens at the peak, without a pause?** It is. On 48 servers with 2,000 writers and 100 readers, noise demoted 12 servers within 24 s.
Handovers to a server without sockets held commits for 2.2 to 3.6 s, and those to a server that already led a group of the file for 0.8 to 1.4 s. The longest fsync took 5.3 s.
No commit above 2.4 s occurred outside a handover. Band decisions delayed `pwrite` in the first 3 s, behind one machine with 45% stolen CPU.

## Options for the handshakes

| Option | Verdict |
|---|---|
| Sockets to all backups in advance | Not built. A third more handshakes at every open, and more probes. It would also spare the successor the work, so it is the next step |
| More threads or a higher priority for handshakes | Not built. The 3 core-seconds remain, on a machine that has less than one idle core |
| Requests use the socket for fragments while their handshake is late | Chosen. Nothing changes unless a handshake takes 100 ms. A client without that socket still waits |
| Replication sockets are served in every round of a busy thread | 50295b18, removed again. No gain beyond the noise |

On the one machine, the chosen option alone left one demotion instead of eight, and the commits around the pause took at most 0.84 s. Both runs slowed down in their last seconds, for a reason that was not traced.

64 servers of 4 vCPUs on noisy hosts, 2,000 writers on 32 machines, 100 readers, 38 s, with a primary paused for 0.7 s. That is twice the writers for each server of the full size. One run in each column.

| | Before | Both fixes | With 50295b18 | With 50295b18 |
|---|---|---|---|---|
| Saved GB/s | 6.7 | 7.3 | 7.8 | 7.5 |
| fsync p50, p99, longest, s | 0.29, 2.3, **9.6** | 0.30, 1.2, **4.5** | 0.26, 1.3, **5.4** | 0.30, 1.1, **4.0** |
| Commit p50, longest, s | 0.08, 8.5 | 0.09, 3.3 | 0.08, 4.2 | 0.09, 3.6 |
| Demotions | 22 | 6 | 7 | 8 |

A second run of the old version is void, because 15 writer machines started before the managers. On 48 servers the longest fsync fell only from 5.3 to 4.8 s. There the groups of a file share their members.

**Independent review of 03483038 and b43f978d, by a model:** `rpc_test` passes under TSan and ASan, and the affected tests in 45 or more repetitions on two busy cores. `LateHandshakeTest` fails without its fix, and `FragmentsShareNoThreadWithRequestsOrPeers` is as strict as before.
No event was reordered, but two closes could be lost, and both are fixed: [after a halt](../bugs/servers/halt-leaves-a-pending-channel-open.md), since b43f978d, and [after an early refusal](../bugs/servers/refusal-of-a-channel-was-lost.md).
Up to 64 KiB that a moved channel had queued still arrive after the late handshake, and the server rejects them by their generation (L8).

## What stands in the way

- **The successor read the last clients' requests up to 2.5 s late,** although its kernel had them. Reports on existing channels take 0.2 to 0.6 s in all. The difference is a new channel from each client,
  and each took the runtime lock by itself. A burst now shares one acquisition. **That is inferred from the trace, and its gain is not measured.**
- A handover closes the stripes in flight (S5), so they are written again. A stripe's p99 was 0.8 s.
- A primary with half of its CPU stolen delayed fsync by 2.2 to 2.5 s before its demotion. The time for which requests wait in its sockets is in no delay that the manager sees.
- Without any handover, the longest fsync of each second took 1.0 to 2.1 s at this load, and 2.3 to 2.6 s at the start.

## Demotion

A demotion helps only if the delay outlasts two handovers, the target has load, and its successors lack the delay. Simulated: 32 servers, each of which pauses for up to 150 ms in random periods of 1 to 4 s. One seed.

| | Before | Load and 5 s of lag are required; a limit of an eighth | Also 10 s to settle |
|---|---|---|---|
| Demoted at once, in 40 s of a survey | 15 | 4 | 3 |
| Handovers | 17 | 8 | 6 |
| fsync p99, longest, ms | 164, 341 | 166, 306 | 148, 259 |
| Demoted at once while idle | 12 | 0 | 0 |

The middle column also had a limit of a sixteenth for mild lags, which the time to settle replaced. The rules below 100 ms stay, because [they find a link that is three times too slow](../bugs/servers/harmless-demotion.md#slow-is-not-hung).
Comparing a target's loss of throughput with its peers' was not built: a slow target throttles them all.

## The read delay on one machine

32 vCPUs, 16 servers on tmpfs, 400 writers, 40 readers, 12 GB, unpaced. The versions alternated in three rounds, of which the first had a busier host. The new version has the chosen option above, and none of the later changes.

| | GB/s | Write to read p99, s | Commit p50, ms | A reader's network thread: running, runnable, s |
|---|---|---|---|---|
| 38d0f23, six runs | 1.5 to 3.0 | 1.8 to 3.2 | 31 to 143 | 0.38 to 0.84, 2.3 to 6.4 |
| New, six runs | 2.2 to 2.9 | 3.1 to 4.4 | 16 to 18 | 0.34 to 0.44, 3.2 to 4.4 |
| Without read-ahead, and with the copy on the caller's thread | 2.6, 3.1, 3.0 | 3.6, 3.1, 3.1 | 14 to 20 | 0.30 to 0.37, 3.0 to 4.4 |
| A time slice of 0.1 ms for network threads | 2.2, 2.7, 2.7 | 4.4, 3.3, 3.4 | 16 to 19 | 0.34 to 0.44, 3.4 to 4.4 |
| Writers at nice 5 | 2.3, 2.9, 2.7 | 4.0, 3.0, 3.2 | 17 to 18 | 0.37 to 0.44, 3.3 to 3.5 |

**The target, the p99 of 38d0f23, is missed, and nothing was changed for it.** The delay is the readers' backlog, which grows from the first second to the last. It is not the set-up of connections.
A reader's network thread waits for a core nine times as long as it runs, among 400 to 600 runnable threads. Readers have not become more expensive. But commits are three times as fast, and slow commits had paced the writers.
On another machine, two or four network threads for each reader gave 3.4 to 5.6 s against 3.1 and 6.2, for up to 40% more of their CPU.
