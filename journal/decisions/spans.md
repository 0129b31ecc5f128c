# One commit for each stripe

## The problem

On 80 servers, 0.2.0 saved 5.2 GB/s with an fsync of about 100 ms. The stripe took 29 ms and its references 65. A writer's 32
records lie in 32 chunks, so each fsync sent 32 requests to as many as 24 primaries, and each was replicated alone.

## What was built

| Change | Why this way |
|---|---|
| Spans: consecutive chunks share a group | Larger chunks gained nothing in a prototype, and would enlarge every copy and repair |
| Spans double from 1 MiB, four of each size | A file of 50 MB still uses eight groups, as does the start of a survey, where writers learn their pattern |
| One mutation for a group's references | It is a list of the old records, in one frame. Replay, compaction and the index rows did not change |
| References travel as 48-byte structs | A Protobuf extent takes two allocations each time that it is built or parsed |
| Adjacent releases of a lease merge in the outgoing batch | A release that takes effect with the commit was rejected: after a lost acknowledgement, the resend overwrote the next holder's bytes |

In the simulator, an fsync of eight records in one span is one flush, one entry for each backup and one release (`SpanTest`).

## Measurements

80 servers, 400 writers and 67 readers, one verified run of 15 s each. They include coarse lookups, and writers that keep
fragments off the index servers.

| Span | Groups | Saved GB/s | Verified GB/s | fsync p50, ms | Write-to-read p99, ms |
|---|---|---|---|---|---|
| 256 MiB | 24 | 6.6 | 6.5 | 82 | 478 |
| 2 GiB | 24 | 7.0 | 6.9 | 73 | 512 |
| 512 MiB | 8 | 7.0 | 7.0 | 76 | 445 |
| 2 GiB | 8 | 7.7 | 6.3 | 69 | 1,057 |

One machine, 16 servers on tmpfs, 48 writers, one run each. Other work kept the load average near 100 on 32 cores, so only
large differences count. Each cell is GB/s, and the servers' core-seconds per GB.

| Workload | 0.2.0 | Spans of 1 MiB | Spans of 256 MiB |
|---|---|---|---|
| Survey | 0.73, 13.2 | 0.68, 12.7 | 0.89, 10.8 |
| An fsync per record | 0.17, 27.0 | 0.15, 33.5 | 0.10, 37.0 |
| No pattern | 0.29, 25.8 | 0.32, 21.8 | 0.24, 21.5 |
| Header updates | 0.65, 14.3 | 0.54, 19.0 | 0.28, 20.8 |
| A file per shot | 0.29, 26.6 | 0.42, 22.1 | 0.23, 28.4 |

In these runs only the survey gained. Whatever still costs a request for each record now meets one primary. In the simulator, 12 writers of
inline records, each with its own file, no longer loaded eight throttled disks evenly, and fell to 85 to 96% of their rate once one was demoted.

That suggested keeping four primaries busy at all times, with short spans on few groups. It was a wrong guess. On 24 separate
servers, one run each, in GB/s:

| Workload | 0.2.0 | 2 GiB, 8 groups | 4 MiB, 4 groups |
|---|---|---|---|
| Survey | 1.85 | 2.5 | 2.0 |
| An fsync per record | 0.25 | 0.21 | 0.11 |
| No pattern | 0.81 | 0.94 | 0.69 |
| Header updates | 1.49 | 1.82 | 1.63 |

The default is therefore 2 GiB on eight groups. There, only an fsync per record, sent inline, was slower than before. Groups by
column, `offset mod stride`, would give both few requests and an even load, but the stride is unknown at creation.

## The cost of a reference

With 400 clients on one group, the primary used 6.7 µs more for each record than a server with fragments alone, and its backups
under 1 µs more. The largest parts under the lock were cache misses: each chunk row was looked up four times, and then searched.

`store_benchmark references` appends a survey's references. Three alternating runs on the busy machine, in user seconds:

| Change | 2 million references |
|---|---|
| Before | 4.6, 5.0, 5.0 |
| The group's row is written once for each mutation | 5.0, 4.8, 4.4 |
| Also prefetching each chunk's extents | 3.9, 3.8, 5.1 |

That was within the noise, as was a second such series with all changes. Profiling both programs at the same moment was clearer.
With prefetched rows, a short path for insertions into a hole and a buffered varint encoder as well, the thread that holds the lock
had 10,979 samples against 19,160, and the unchanged index threads 6,812 against 8,065. A whole primary's CPU time on that machine
showed no gain against a somewhat older build: 10.3 µs above the other servers against 10.5.

## The first second

A survey on 80 servers often saved under 0.2 GB in its first second. One suspect was that all writers learn their pattern at one
primary. The cause was TLS: a client connected in advance only in clusters of up to 32 targets, so each of its first stripes waited
for up to 15 handshakes. With 36 servers and 60 writers that fsync three times:

| Limit | Seconds | Longest fsync, ms |
|---|---|---|
| 32 targets | 2.53, 2.63, 1.93 | 2,005, 1,909, 1,289 |
| 128 targets | 0.66, 1.01, 0.82 | 272, 430, 384 |

This helps writers that open the file a few seconds before they start. Lease prefetch needed no change: a stream's first request covers
4,096 slots, on all of the file's groups at once.

## A bug

The store cleared a file row's optional fields with its last chunk, and so the stored layout. Every write and truncate carries
the layout, which hid that, except where a resync removed a surplus chunk. Five of 400 seeds found it, once the replica checker
compared layouts.

## Details of the design

These describe commit cb35149c.

### Spans

While a set takes new stripes, a new file gets consecutive groups, chosen by its inode number: 8 for every 64
targets, and on a smaller cluster one for each target, up to 8. They take its **spans** in turn. A file begins with four
spans of 1 MiB, four of 2 MiB and so on, so that a small file spreads too. From about 8 GiB on, each has 2 GiB (`span_mib`).

A stripe's references for one group are one request and one mutation (R9), for up to 64 chunks. A survey's fsync thus waits
for one or two groups. Writers that move through spans together load one primary at a time, which columns avoid.

Files of formats 1 and 2, and those created without stripes, have spans of one chunk.
