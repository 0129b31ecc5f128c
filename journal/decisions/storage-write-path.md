# The store's write path

## Problem

Six servers share one disk and must reach 0.85 of fio's `O_DIRECT` rate, with every write durable,
while an idle append costs about one write and one flush. The disk is virtio with a write-back cache
and no FUA, under ext4. Unless noted, other programs kept all 32 cores busy (load 30 to 90). 24 runs
of the same binary spread from 1.95 to 2.56 GB/s, so differences under 20% mean little.

## fio, on a quiet machine (one run each, MB/s)

| Pattern, 1 MiB writes | Unwritten extents | Overwriting |
|---|---|---|
| 4 jobs × depth 16, no sync (the reference) | 2692 | 3126 |
| 6 × 1, `O_DSYNC` | 1201 | 1398 |
| 6 × 4, `O_DSYNC` | 1321 | 1581 |
| 6 × 16, `O_DSYNC` | 1728 | 2043 |
| 6 × 8, `fdatasync` every 8 | 1659 | 1825 |
| One 48 KiB write with `O_DSYNC` | 0.43 ms | 0.30 ms |
| One 48 KiB write, then `fdatasync` | 0.60 ms | 0.41 ms |

Overwriting is faster in every row, so dead segments are recycled. Zeroing new segments in advance
would double the bytes written.

The reference itself later ranged from 1085 to 2160 MB/s. A likely cause, not confirmed: the device
takes 254 scatter-gather elements, so a 1 MiB buffer of fragmented 4 KiB pages becomes two requests.
A ratio above 1 to those later figures should not be read as beating the disk.

## Three ways to write

All are in commit f7519a7. `store_benchmark rewrite --stores 6 --records 7000`, three alternating
runs; fio gave 1085, 1212 and 2160 MB/s between them.

| | New segments, MB/s | Recycled, MB/s | System CPU, s | Idle append, µs |
|---|---|---|---|---|
| Threads, `O_DSYNC` (chosen) | 2152, 2770, 2633 | 3150, 4180, 3200 | 1.04, 1.05, 1.40 | 446, 403, 515 |
| io_uring on one thread, `O_DSYNC` | 2238, 3155, 2463 | 2876, 3686, 3962 | 0.50, 0.51, 0.48 | 553, 518, 559 |
| Threads, and one that groups `fdatasync` | 2719, 3088, 3336 | 3318, 3518, 4107 | 0.75, 0.76, 0.61 | 746, 690, 661 |

The first design named io_uring. It saves about 0.5 core-seconds per saved GB, of about 30 that the
whole system used at the time, and is no faster. Grouped syncs are somewhat faster on new segments
and 0.2 ms slower when idle. The threads need no second path for containers that block io_uring, and
they copy in parallel.

A wrong first result: io_uring looked 25% slower, because GCC 12 compiled `std::ranges::copy` on byte
spans in that variant to a byte loop.

## Settings, each changed alone

Two runs each, from 1 MiB frames and 16 writes in progress.

| Change | New segments, MB/s | System CPU, s |
|---|---|---|
| None | 1904, 2074 | 4.3, 4.5 |
| Staging buffers of 4 KiB pages instead of huge pages | 1647, 1411 | 3.4, 3.3 |
| 4 writes in progress | 1967, 2157 | 2.4, 2.0 |
| 32 writes in progress | 1869, 1666 | 6.2, 4.3 |
| 256 KiB frames | 1333, 1460 | 15.5, 7.8 |
| 2 MiB frames | 2506, 2661 | 2.2, 1.5 |

So frames are 2 MiB, in huge pages, 8 at a time.

Under a survey of 400 writers most frames are not full, and the number of writes that may start with
a partial frame decides their size. One run each, 3.5 GB:

| Eager writes | Saved GB/s | Disk writes | Disk flushes | Servers' system CPU, s |
|---|---|---|---|---|
| 4 | 0.53 | 79,753 | 15,595 | 25.6 |
| 2 (chosen) | 0.59 | 31,866 | 5,142 | 20.2 |
| 1 | 0.57 | 36,548 | 7,884 | 19.8 |

The counts are the whole device's and include other programs' writes.

## tmpfs

The store writes with `pwritev` straight from the received buffers. Six stores reached 7.0 to 9.3 GB/s
together, with 1, 2 or 8 writes in progress alike, because tmpfs serializes writes to one file. That
caps six servers near 2.5 GB/s saved. Mapping the segments would lift the cap, but only for tmpfs, and
was not built.

## The whole system

Commit afc8a76, 400 writers and 40 readers on 6 servers with default settings, 3.5 GB for each run,
alternating, with other programs running (load 35 to 63):

| fio, MB/s | Survey, saved GB/s | Its steady rate | File per writer, saved GB/s |
|---|---|---|---|
| 1259 | 0.84 | 0.75 | 0.81 |
| 1152 | 0.89 | 0.68 | 0.77 |
| 1242 | 0.81 | 0.72 | 0.72 |

fio was far below its quiet 2692 MB/s. Against a third of that, the survey reaches 0.90 to 0.99, and
its steady rate 0.76 to 0.83. The runs last only four seconds.

A short soak wrote and deleted nine surveys of 3 GB, at 0.90, 0.85, 0.91, 0.85, 0.89, 0.75, 0.72, 0.91
and 0.88 GB/s. Disk use stayed at 9.3 to 9.4 GiB. A server's resident memory was 780 MiB after the second and
850 MiB after the ninth, of a 2048 MiB budget, and had not stopped growing. In a second soak, 24
surveys of 0.3 GB on three servers, it grew from 606 to 637 MiB after the cache had filled, and by
2 MiB over the last eight.

The number of eager writes later went from 2 to 1 ([disk-throttle.md](../measurements/disk-throttle.md#an-fsync-after-every-record)).

## Details of the design

These describe commit cb35149c.

### Writing

A mutation changes the cached extent map at once and joins the open frame. That frame is written
when it has 512 KiB, or as soon as no other write is in progress. Up to 8 threads copy frames into
huge pages and write them with `O_DIRECT | O_DSYNC`. A mutation is reported as durable when its
frame and all earlier ones are. A failed write, sync or index operation stops the store.

A **checkpoint** writes the changed rows to the journal and then to RocksDB, after the frames that
they describe are durable. It starts after 512 MiB of log, 50,000 changes or 5 s. If the index falls
eight times that far behind, the log pauses. A new snapshot replaces the journal once the commits are
larger than the old one and than 4 MiB, or number 16,384. While checkpoints exceed 4 MiB a second, as when a group is copied,
that minimum is 256 MiB, and RocksDB compacts after 20 checkpoints instead of 4.

The statistics `disk_writes_total`, `disk_written_bytes_total`, `disk_write_microseconds_total` and
`disk_busy_microseconds_total` give the mean latency of a frame, and the rate while the disk is busy.
