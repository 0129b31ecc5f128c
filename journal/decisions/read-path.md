# The read path: cold reads, the readers' CPU time and small calls

All runs are on an idle 32-vCPU machine with six servers and default settings. Old and new alternate, and
cells list the runs in order.

## Cold reads

Cold reads were at 0.69 to 0.87 of fio. The first guesses were queue depth and index lookups. Both were wrong:
`/sys/block/vda/stat` showed the disk busy throughout at a depth of 180, with one request of 48 KiB per record.
This disk is limited by its request rate. With buffers on huge pages, fio reads 1.5 to 2.2 GB/s in requests of
48 KiB, 2.9 in 192 KiB and 4.1 in merged requests of 2.8 MiB.

The store merged only the extents of one request, which is one chunk. Those come from 22 writers and are far
apart in the log, while the records of a gather are in different chunks and adjacent in the log. Disk reads now
wait in one queue, and the oldest takes its neighbors from all requests (`c86bd2f`).

One survey of 4 GB, 8 readers, servers restarted before each run. fio reads the same segment files.

| GB/s | `756ec11` | `c987c33` | fio | New ÷ fio |
|---|---|---|---|---|
| Gathers, against random reads of 48 KiB | 1.82, 1.97, 1.62 | 2.49, 2.75, 2.17 | 1.50, 1.65, 1.47 | 1.66, 1.67, 1.48 |
| Sequential, against sequential reads of 1 MiB | 2.09, 2.01, 1.43 | 2.03, 1.67, 1.54 | 2.09, 2.03, 1.58 | 0.97, 0.82, 0.97 |

Gathers make 14,300 disk requests instead of 88,000, and the servers spend 2.1 instead of 4.2 core-seconds per
GB. The merging alone gave 2.31 GB/s in one run.

**Sequential reads did not get faster.** They remain one disk request per record, and their ratio moves with
the disk's rate, which drifts by 30% within minutes. fio's default buffers have small pages; against its one run
with huge pages, the ratio is 0.4 to 0.5. Larger requests would need the log rewritten in file order, or a cache of
32 rows of the survey, 600 MB, for each sequential reader. Neither was built.

| Failed attempt | GB/s |
|---|---|
| No read cache, so that buffers are reused while they are in the CPU cache | 1.17, 1.08, 1.14 against 1.60, 1.46, 1.94 |
| 6 disk reads in progress per server instead of 32 | 1.42, 1.37, 1.28 against the same |
| fio with 512-byte alignment, which would save the 9% of padding | 1.28 against 1.49, one run |
| fio with batched submission, as io_uring would allow | 1.67, 1.74 against 2.24, 1.67 |

## Several read streams per file

Read-ahead kept one stream per handle. Threads that shared a handle reset each other's stream, and the windows
that did start were wasted: the disk read 1.09 to 1.46 times the file's bytes. A polling reader on a mount, which
follows eight writers through one descriptor, paid a round trip for every record. Streams are now matched by
offset, and all of a client's streams share one quarter of its cache (`45ca9e8`).

The disk now reads 1.11 to 1.12 times the bytes of that survey. With 16 writers and 2 polling readers on mounts
at full speed, the p99 from write to verified read fell from 2,184 to 361 ms in one pair of 4 s runs, and was
180 to 302 ms in eight later runs. Requesting a failed strided window again at once made no difference (151 and
243 ms against 210 and 185).

## CPU time of the readers that follow the writers

400 writers, 40 readers and 4 GB on a tmpfs with `huge=always`. A third of the readers' time was page faults:
a batch kept all its frames until its last record was saved, and this guest takes milliseconds to touch a new
huge page.

| Change | Readers' core-seconds per GB, before | After |
|---|---|---|
| A waiting batch copies each piece as it arrives (`159c8b2`) | 1.45, 1.50 | 1.15, 1.13 |
| The benchmark prefetches while it verifies, and poisons in the same pass (`c987c33`) | 1.27, 1.17, 1.32 | 1.19, 1.28, 1.28 |
| The benchmark touches its buffers before the start (`c987c33`) | 1.19, 1.28, 1.28 | 1.08, 1.07, 1.03 |

The second change is lost in the variation of the page faults. In the profile it takes verifying and poisoning
from 0.18 to 0.08, and adds 0.02 to the copy. The third only moves a one-time cost out of the timed interval.

**The goal of 0.7 is missed.** At `0c10ce2`, without payload encryption, the readers take 1.07:

| Part | Core-seconds per GB |
|---|---|
| First touch of receive buffers, once per process | 0.21 |
| Receiving, with the kernel's copy | 0.24 |
| Checksum and copy to the caller | 0.11 |
| Verifying and poisoning | 0.08 |
| Creating requests and matching replies, mostly cache misses | 0.2 |
| Sending, epoll and wake-ups | 0.2 |

## Small calls

A thread wake-up takes about 45 µs on this machine, and wake-ups are most of every call that leaves its thread.
The worst gap was a cached read through the mount, at 90 times its cost in the C API. After a request that
closely followed the previous reply, one worker now polls the FUSE device for up to 120 µs (`082fd35`). A caller
that issues requests back to back thus keeps one core of the mount busy, and an idle or paced one costs nothing.

| Through a mount | Before | After |
|---|---|---|
| Hot reread of 240 bytes, median µs | 95, 91, 99 | 42, 40, 43 |
| Hot reread of 1 MiB | 477, 529, 452 | 295, 316, 296 |
| Header scan | 85, 102, 95 | 41, 43, 45 |
| `stat` | 865, 812, 836 | 708, 731, 699 |
| `open` and `close` | 1,144, 1,144, 1,125 | 772, 906, 836 |
| Survey on 16 + 2 mounts for 3 s, GB/s | 0.68, 0.80, 0.84 | 0.76, 0.77, 0.89 |

The pacing of size queries was suspected for `stat`. Without it `fstat` took 396 and 453 µs, against 394 and 449.
`stat` remains a lookup followed by a query of every primary. A header scan of cold data still reads and
verifies each whole record at the server, because one checksum covers it.

## Details of the design

These describe commit cb35149c.

### Reads at the client

A read takes what the cache has and sends one request per chunk for the rest. That is all if it finds
every byte. With holes it continues:

1. If a round asked several chunks and found data, it reads the holes again (L3).
2. If the holes lie below the size that an earlier read has seen, and the replies show no truncation since, they
   are zeros.
3. It saves this client's writes above the first hole and queries the size. If no hole lies below the
   size, the read ends at the first hole.
4. It reads the holes again. If the file was truncated in between, it starts over. Otherwise holes below the
   size are zeros.

| Feature | Behaviour |
|---|---|
| References | The client [fetches or decodes](stripe-design.md#reading) their bytes, which takes a second round trip |
| Repeated reads | The second read of a range asks for a read lease, and later ones hit the cache |
| `read_when_saved` | Saves this client's own writes to the range, takes what was read ahead, and waits at the primaries for the rest. At the timeout they fail only the requests that still wait for a writer |
| Size | One request to each primary of the file. Calls share the next query, never a running one. Queries of a file are 50 µs per primary apart |
| Concurrency | 32,768 read requests are sent at a time, and further ones queue. At most 24,576 wait for a writer. Further ones return saved bytes at once, and otherwise queue |

The last close of a file releases its leases and drops its cache.

### Reads at the primary

A read covers one chunk at most and returns committed extents. The gaps are holes. The reads that a
client starts together for one file and group travel as one **lookup** of up to 1,024 ranges. Each range is
answered as it completes, and can be cancelled alone. References are returned straight from the index, and
the replies that consist of one reference share a response, as 64-byte entries.

| Mode | If another session has a write lease on the range | If the range has holes |
|---|---|---|
| `COHERENT` | The holder is asked to flush, and keeps its lease (L3) | Returns them |
| `WAIT` | Ignores it | Waits until they are written, or for a cancel. One with `is_wait_only` spares a read without holes |
| `PREFETCH` | Returns the bytes before it, or waits for its release if there are none | Returns the bytes before them, or waits if there are none |

A holder has one flush callback per file and group in progress. Reads that arrive meanwhile share
the next callback, because the current one may have missed a write that preceded them. The reads of
one connection may cause 64 callbacks in a burst and then 250 per second. Beyond that each read is
delayed by up to 100 ms, so a reader that polls ahead of the writers slows only itself.

A read may ask for a read lease. It covers the returned extents that no other session holds for
writing or waits for. There is no lease if the chunk changed while the read was in progress. A lease request
with `is_shared` gets a read lease that covers holes too. It queues and revokes as a write does. A mount holds
such leases for the kernel's page cache.

An **extent list** returns a group's written ranges, with their writers' sessions or merged over all writers, at most 256 chunks
and 16,384 entries per reply. It skips the chunks that the group does not store. A client pages through all groups of a range at once, each from its own position.

### Reads in the store

A read is served from frames not yet durable, from the cache of recent writes, from the cache of
recent reads, or from disk on up to 32 threads. Disk reads start in arrival order. Queued extents of
any requests that are at most 16 KiB apart in the log share one, and are read separately if that fails.
Each extent is verified against the client's CRC32C. A mismatch, a read error or a
missing segment fails the read with `EBADMSG` and reports the chunk for repair. A scrub verifies
all extents every 7 days, and [compares the replicas](verified-scans.md#scrub). Checkpoints keep its
position, its schedule and the damaged segments. It pauses only while the log is written, and then takes an eighth of the time, or more to approach 64 MiB/s.
