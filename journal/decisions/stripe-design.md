# Stripes: where the built design differs from the plan

Three replicas put every saved byte into servers three times, at places that its offset fixes. The plan
was client-side stripes with replicated references. We kept that, and changed these parts.

## Closing a stripe needs no session

The plan closed a stripe when its session ended or declared it resolved. That needs a message from each
writer, state for each session at the collector, and a session for the cleaner. It also fails after a
metadata recovery, which forgets sessions.

Instead the collector's question closes the stripe at the primary that answers it. That fence is in
memory. To survive a failover, the manifest carries the writer's map revision, and a primary refuses
stripes older than its lease epoch. No timeout is part of the safety argument. The cost is that the
batches in flight at a failover are coded and sent again.

## Sets are disjoint pools of 20 to 39 targets

The plan had overlapping sets of at most 16, about four for each server. Three parity fragments need
k of 11 or 12 to stay near 1.25 bytes for each saved byte, and a set of 16 then leaves no choice of
members, so weights could do nothing. Disjoint pools also make a target's share proportional to its
weight, and a restart changes the epoch of one set. A degraded read pays for the larger set with one round
trip that locates the fragments.

## Extents are split when whole ones do not pack

Five records in four fragments have a parity of two records each: 1.8 bytes for each byte, against 1.5.
Splitting costs a second disk read for at most k − 1 records of a stripe. We split above 15% of imbalance.
The survey's 32 records pack whole into 4, 8 or 11 fragments.

## Writers measure lateness themselves

Weights from the manager react in seconds. Each writer already sees every member's latency beside its
peers', for the same bytes at the same moment, so it divides the weight by the square of that ratio. A
uniformly loaded cluster has a ratio of 1 everywhere.

## References live in index rows

Storing a reference as a small payload would have needed no format change. But a cold record would then
cost two disk reads, and 40 live bytes would pin each segment. They are fields of the log record and of
the index row, and refer to no segment.

## Details of the design

These describe commit cb35149c.

### Reading

The primary returns references, and the client fetches each from its holder and compares the checksum.
For part of an extent, the holder verifies and crops it. All parts of one stored extent in a read share one request, or one decoding.

If the holder fails, or is late by four times the mean latency and at least 50 ms, the client asks every
member of the set which fragment it has. It reads a rebuilt copy if there is one. Otherwise it decodes
the extent's range from k members that answered, data before parity. At most one read in 16 bypasses a holder that
is merely late, after a burst of 64. A holder that has answered nothing for twice that time is always bypassed, at once.
While more servers are silent than a stripe has parity, their silence counts as the mean latency, because the cause is then probably the reader's link.
While reads are degraded, identical requests share a reply, for
which the client keeps up to 16 MiB besides its cache.

If the fragments do not suffice, the client repeats the read at the primary, every 0.5 s at the longest.
It fails with `EIO` when it has had the same references twice and every member has answered.

With at most 128 targets, a client connects to all of them when it opens a file, 32 every 250 ms.

| Limit of a fragment connection | Value |
|---|---|
| Bytes in flight | 8 MiB. The target closes the connection at 32 MiB. |
| Bytes in progress at one target | Its share of 1/16 of `memory_mib`. Then it stops reading from each connection after its next frames. |
| Silence with unanswered requests; age of a request; idle time | 4 s; 30 s, or 5 minutes for a put or get, and none for a maintenance task; 60 s. Then the connection is closed. |
