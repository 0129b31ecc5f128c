# The simulator: its model and what it found

## The model

The promises allow concurrent calls to take either order, and unsaved writes to vanish, so a plain
byte array cannot say what a read must return. Three designs were considered, and only the last was
built.

| Design | Problem |
|---|---|
| Check each read when it returns | Whether an unsaved write had to be visible depends on later events: a successful fsync, or another node reading it. |
| Random content, matched against candidate writes | A byte matches a wrong write with probability 1/255. Over 100,000 seeds that gives false orderings at the edges of runs. |
| Check the whole history at the end, with byte values that are unique among overlapping writes | At most 255 writes to one byte, and files with appends lose position-dependent content. |

With unique values, linearizability of one byte is a test of pairs (Gibbons and Korach), so there is
no search. Holes have several possible sources and are checked separately.

## Bugs found

The first 2,000 seeds with faults had 4 failures, all in one file. Seeds are those of the time; they
shift when the code or the simulator changes.

| Symptom | Seeds, rate | Cause | Fix |
|---|---|---|---|
| A read returns zeros that the file never had | 504, 18194; with the next two, 34 in 20,000 | Cached bytes from before a truncate were combined with a hole from after it. A shortcut for single requests skipped the size query. | Every hole is confirmed against the size (214151f). |
| The same | 3584 | The size was checked before and after the hole, but a truncate and a new write lay between the two checks. | Size replies carry the revision of the last truncate, and the read restarts. |
| A read returns a hole and, above it, bytes that were written after the hole was filled | 2488 | The hole's writer got its lease after the read's callbacks, and the later writer's flush arrived first. | The hole is read again once the size is known. |
| A read ends below the client's own unsaved bytes | 16182; 2 in 20,000 | The read flushes the last unsaved byte to get a committed size. That flush failed with `ENOSPC`, and the size hid the other unsaved bytes. | All unsaved bytes above the hole are flushed first (df7612f). |
| A group never recovers after all servers restart | 7788, 8831; 2 in 20,000 | The newest member had an uncommitted write in a chunk with a corrupt extent. Repair needed a replica with the same chunk version, and there was none. | Repair merges the uncommitted writes, and with three in-sync members the damaged primary resigns (4d953d3). With two it is **not fixed**: an operator must empty the damaged disk (docs/internals/replication.md, Limits). |
| An append lands at the size from before a concurrent truncate | 12, 153; 29 in 3,000 | The truncate completed between the append's size query and its write lease. | The grant carries the revision of the last truncate (7d6e242). |
| fsync never returns, without any fault | 215579; 1 in 30,000 | A write across a chunk boundary filled the flush queue after its first piece. That flush also took the second piece from the cache, and the second chunk was then marked dirty with nothing to send. | All pieces are queued before any is sent. |
| The cluster stays down after the leading manager is isolated | 209727; 1 in 30,000 | The leader had resigned within the last 30 s, so it stayed, and marked every server as down. Its test for isolation counted only servers that were up. | A leader with no server up resigns too. |
| A group never recovers, without any restart | 320731, 327983; 2 in 30,000 | With two in-sync members, the old primary had an uncommitted write in a chunk that was corrupt on the new one. The chunk could be neither copied nor repaired. | The damaged primary hands the group to the other member. |

The simulator had missed the append bug, which was found outside it: the model took the size query and
the write of an append as separate steps. The counts above come from the corrected model.

## Errors of the simulator

| Symptom | Cause |
|---|---|
| "Error without a cause" after an expiry | An isolated manager expired a session while no server was subscribed, so the observer never saw `EXPIRING`. It now also notices a session that is missing from a snapshot. |
| "Listed bytes that the session did not write" | A truncate that cropped a write removed all of it from the model. |
| "No full replication" after a failed disk | Servers that had exited were not restarted in runs without earlier faults. |
| A failed check in `Client::disconnect` | The simulator called it twice. |

## Which faults matter

Passing seeds said little until each rule was removed in turn. With faults at random times only,
removing L5, L6, L8 or M3 changed nothing in 1,500 seeds, and only 61 clients noticed an expiry in
2,000 seeds, because the end of the fault phase cut long faults short. These additions exposed them:

| Rule | Addition | Failures without the rule |
|---|---|---|
| L5 | Eviction of a client that still trusts its leases | 17 in 961 seeds with `--faults eviction` |
| L6 | Faults run to their natural end in 70% of seeds | 2 in 1,500 with `--faults client_isolation` |
| L8 | A stall of the existing connections only, so that an old one delivers after its replacement | 7 in 1,500 with `--faults stall` |
| M3 | A restart of the managers on old metadata | 21 in 3,000 |
| R2 | A server and some clients cut off from the managers, with the server paused | 1 in 10,000 with `--faults split` |

R3 stays hidden in 10,000 such seeds, and M1 and the server's side of L6 in 3,000. The likely reason
for R2 and R3 is L7: a client with an outdated map has not reported to the new primary, which
therefore grants nothing until that client expires.

At first every fault ended by itself, so a failover that never happens would have passed. Now 15% of
the seeds end with a server or manager that stays away. That found the isolated leader above.

Three counted paths never run, because each needs a peer that breaks the protocol:
`client.revoke_before_grant`, `server.flush_without_lease` and `server.protocol_violation`.

## Scale

At 1,040 clients, 300 servers and 2,400 groups, an idle cluster sent 303,580 frames/s, of which
207,900 were liveness probes between clients and servers and their replies. With probes limited per
client, a 3 s idle interval has 95,680 frames/s, and a record under load costs 7.50 frames in place of
8.56. The manager sends 143 MB of map snapshots at the start and after each failover, because a
subscriber cannot say which revision it already has. That is unchanged.

`--mode beyond --seed 71053` failed on ad192c50 with a correct `EIO`. A stripe was acknowledged with five of its six fragments, and three servers then returned with old disks.
The checker excused only more swapped servers than parity fragments. With three parity fragments, it now also excuses three servers for the bytes of each referenced stripe that lacks one fragment at that swap. The first version excused all files.

`--mode beyond --racks --seed 2004938` reported differing replicas on cb35149c. The checker reads the members one after another, and the collector rewrote a stripe
between two of them, after the time in which a failed comparison is repeated. It now repeats a comparison during which a member's version has changed, up to ten times.
That seed then fails with "an unreferenced stripe is still stored", and passes with ten times the checker's timeout, which was left unchanged. A rewrite had abandoned the stripe,
so only the sweep finds it. Every check waits about 0.2 s for the one primary of a chunk with 10,000 extents, and the set checked 2 stripes a second.

`--mode beyond --seed 700080`, and seed 710249 with `--faults metadata_loss`, failed once on earlier commits and were never traced. Both pass on 026c92ce.
The 1,500 seeds around each of the two untraced ones pass too.

`--mode beyond --seed 2013672` fails on cb35149c with "the recovery needs --accept-loss", and is open. etcd turned old and both running servers of three crashed, 20 ms after they had seen two new revisions.
Only server 1 had stored them, and the recovery ran without it. The revisions that it skipped therefore include the last one of server 1, whose return stopped the service.
No wrong answer was seen. A fix has to distinguish such revisions from a history in which groups have served.

## A stripe that was being deleted counted as incomplete

`--faults writer_loss`, seed 132. The collector had rewritten a stripe, and three of its four deletions were durable when the check read the disks. The stopped server still had
the old reference and a fragment, so the stripe looked referenced with 2 of 5 fragments. No byte was at risk. The check now takes references only from running servers, and
no longer excuses a referenced stripe with one fragment or none. It passes 1,500 seeds, and 400 with racks, and still fails without S2 or S11.
