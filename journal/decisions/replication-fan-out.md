# Fan-out or chain replication

A saved byte goes to two backups. With fan-out the primary sends it twice; with a chain it sends it
once and the first backup passes it on. A chain halves a primary's outgoing bytes, but every server
is a primary for a third of its groups, so the total per server is the same. What remains is one
more hop of latency against better batching, which had to be measured.

Commit 9c24cce has the chain; 61edf74 removes it. Both backups acknowledge directly to the primary.

Six servers on one 32-vCPU machine with one disk, encrypted, release builds, run alternately with
`bench/failover.py none`. Other work kept the load average between 40 and 85, so only the order of
the two is reliable.

| Workload | Fan-out | Chain |
|---|---|---|
| 100 writers, 10 readers, 2.5 GB: saved GB/s | 0.826, 0.806, 0.809 | 0.437, 0.630, 0.646 |
| The same: fsync p99, ms | 231, 277, 248 | 503, 336, 327 |
| One writer, fsync after each record: p50, ms | 2.4, 2.3, 2.1 | 2.9, 2.8, 2.6 |

Fan-out stays. I had expected equal throughput, since the disk is the limit, and did not find out
why the chain lost a fifth; it was not tuned. The chain also needs more failure handling: the
primary does not see the connection between its backups, so it needs a progress timeout, and it may
switch to the chain only when no directly sent entry is in flight. Nothing was measured on separate
machines.
