# The cost of a hot primary, and CPU time with spans

## An fsync per record

With spans, 400 such writers on 80 servers saved 0.44 GB/s, and 0.2.0 saved 0.72. We blamed the primary's cost for each commit. The phase
histograms showed something else too: 35% of the records still went inline, to the primaries that were the bottleneck, while a stripe
took 5.5 ms and a commit 33. Every eighth batch was an inline probe, and one slow first stripe hid a hot group for seconds.

| Change | Why |
|---|---|
| Any commit's latency tells whether a group is hot, with hysteresis | References wait in the same queues as inline bytes, so no inline probe is needed |
| Above eight uncommitted mutations, references wait 1 ms for each other | On these machines a packet costs more than a commit's logic, and each commit sent two to the backups |

Both were measured only together, on 40 servers with 200 writers, for 4 s, alternately:

| | Saved GB/s | fsync p50, ms | p99 |
|---|---|---|---|
| 0.2.0 | 0.33, 0.36 | 15, 16 | 143, 92 |
| Now | 0.47, 0.34 | 18, 15 | 43, 42 |

In the slower run the writers took up to 4 s to connect and open the file, for an unknown reason, and its last second saved 0.49 GB.
Paced writers, who do not drift apart, remain limited by one primary.

## Where a primary's time goes

`perf` on both builds at the same moment: 16 servers, one group, 66 of 400 paced writers and a waiting reader for each. The machine's load was
160 on 32 cores, which about doubles every figure. Microseconds per record, in all servers:

| | Before | After | Change |
|---|---|---|---|
| Commit on the primary | 5.0 | 4.4 | None intended |
| Lookup | 5.7 | 4.4 | Packed replies, and prefetched index rows |
| The primary's whole logic | 15.3 | 13.0 | |
| Storing fragments, under the lock | 48.0 | 25.5 | `KeyBounds` proves that a new fragment is absent, instead of a RocksDB lookup |
| AES-GCM, as a control | 36.1 | 35.6 | |

The rest is flat, and mostly first touches of cache lines. Applying, probing and checkpointing the rows take about 3.5 µs, which bounds the gain of
one strided index entry for each stripe. It was not built, because resync, repair and collection all work by chunk. On 80 servers an index
member used about 30 µs for each record of its group, with its sockets and its work as a backup of two others.

## Each change on an idle machine

32 vCPUs without AVX-512, tmpfs. "Saturated" is 16 servers with 400 writers and 40 readers. "Paced" is 40 servers with 40 of 400 writers at 15 MB/s,
and a reader for each. Each row adds to the one above, and the figures are the servers' core-seconds per GB in alternating runs.

| | Saturated | Its GB/s | Paced | Its TCP segments per record |
|---|---|---|---|---|
| With the changes above | 6.00, 6.39 | 2.77, 2.62 | 7.04, 7.89 | 8.2, 8.3 |
| An epoll loop of our own, with two system calls for a lone message instead of Asio's four (`9f8b947`, removed) | 5.98, 6.48 | 2.75, 2.51 | 6.68, 7.81 | 8.2, 8.2 |
| Eight heartbeat peers instead of 14 | | | 6.32, 7.01 | 7.5, 7.6 |
| One network thread instead of two in a local server | 5.60, 5.65 | 2.79, 2.69 | | |

Fewer peers have a price. A server that joins 40 others takes replicas from all of them, and with most tables of offsets the planner's test then
failed its limit of 24 peers, once with 34. The table in use is one of two, out of 54 random ones, that pass, so other sizes may exceed it.

## Against the targets

[The figures](../../docs/performance.md#the-survey) are of `bc1b070`. **All four targets are missed.**

| Against 0.2.0 | Target | Measured | What is left |
|---|---|---|---|
| Saturated rate | 1.6 | 1.2 | 10.5 core-seconds per GB, of which `byte_roofline` needs 5.6. The target allows about 8. |
| Paced: server CPU | 0.6 | 0.61 to 0.64 | Context switches and cold sockets: a server wakes for each message |
| Paced: TCP segments | 0.5 | 0.57 | Over a third are acknowledgements without data |
| Idle fsync p99, ms | 2.2, as 0.1.0 | 3.5 | See below. The medians are equal. |

With 80 paced writers the ratios are 0.77 and 0.70, because 0.2.0 then falls behind and forms larger batches.

Three suspects for the idle fsync were switched off in turn, on another idle guest. Each figure is the median p99 of nine runs.

| Default | Without `SCHED_BATCH` | Without the periodic write of the commit point | Without huge pages |
|---|---|---|---|
| 2.7 ms | 2.4 | 2.7 | 2.7 |

`SCHED_BATCH` explains a part. It stays, because it [gained 10% at saturation](../decisions/stripe-byte-path.md#changes).
