# Larger batches for slow writers

## Problem

With 16 records a second for each writer, every record was its own flush: the timer sent a batch after one period of 20 ms without a write. A GB cost four times the
core-seconds of the unpaced survey. The cost was in the number of messages. A prototype that waited up to 2 s halved it, but hardly helped beside polling readers, whose callbacks flushed each record.

## How long a batch waits

An idle 32-vCPU guest with 16 servers on tmpfs, 400 writers, 40 readers and 12 GB, by `bench/slow_survey.py --idle-seconds 0`. Three alternating runs, in core-seconds per GB.
The versions differ only in `kMaxBatchDelay`.

| | 1.25 s | 2.2 s |
|---|---|---|
| Unpaced | 19.4, 13.0, 12.2 | 13.0, 12.2, 11.7 |
| 300 MB/s | 19.9, 20.6, 20.2 | 17.9, 17.3, 16.7 |
| The same with `--poll` | 27.0, 28.4, 28.3 | 24.0, 22.8, 22.5 |
| Write-to-read p99 at 300 MB/s, s | 1.48, 1.48, 1.34 | 2.08, 2.08, 2.08 |
| fsync p50 at 300 MB/s, ms | 23, 17, 25 | 55, 63, 58 |

The longer batch is 14% cheaper, because each fsync interval is one stripe. **1.25 s was chosen.** In the simulator, a primary that loses power just before a batch is sent adds 0.9 s, which would
take the longer one beyond 3 s. The 19.4 is the first run on a new machine.

## The gain by itself

The same method on a busier host, with c4938aa5 and 7e01682e, which lacks the servers' changes.

| Core-seconds per GB | Before | After | After, over unpaced |
|---|---|---|---|
| Unpaced | | 14.5, 19.7, 13.9 | |
| 300 MB/s, until the last write | 68.9, 72.2, 47.3 | 21.9, 30.5, 25.3 | 1.51, 1.55, 1.82 |
| With `--poll`, until the last write | | 36.5, 48.6, 32.1 | 2.52, 2.47, 2.31 |
| The same, until 35 s later | | 47.4, 58.0, 37.6 | **3.27**, 2.94, 2.71 |

At the last write, a byte took 1.71 to 2.49 stored bytes before. It now takes 1.30, as in the unpaced survey, and 1.43 to 1.59 with `--poll`. The time after the survey without `--poll` was not measured.
**With `--poll`, one of three runs misses the target of 3.** The batches that first reads cut short must be converted, and a slower host has more of them.

## Which writers

The primaries do not tell a writer of reads that wait for its bytes, so a writer that waits for its reader looks like a slow, steady one. Each wait would lengthen its
measured interval, and so the next wait. `BatchExtender` therefore bounds the damage instead of guessing the dependency:

- A batch normally ends at a write, namely the last one that is expected within the 1.25 s. A steady writer so loses no time to a timer.
- Otherwise it ends after a pause of twice the longest recent gap plus 20 ms. The longest gap, unlike the mean, is the same for a record in one write and in twelve.
- It also ends if the writer [lags behind its earlier rate](../bugs/stripes/heartbeat-hides-a-stall.md).
- Such a pause suspends extensions for 32 times its length. Completed batches earn credit, so that a rare stall of a real survey costs nothing.

Simulated, a writer that waits for each record or each eight to be read is 2 to 4% slower than without extensions.

The state is kept for each file, so a log beside a survey is written as before. The earlier timer is unchanged, and an extension begins only where it would have sent the batch.

**Quotas** were a surprise, which an existing test found. A quota counts saved bytes, and a primary revokes the leases at the next flush, so a file exceeded its quota by two batches.
Revoking at once would still have left 1.75 s of writes, where about one is promised. A client therefore asks the manager every 10 s whether a steadily written file has a quota, and then does not extend its batches.
So **a slow survey under a quota gains nothing**, [even with a reservation](../bugs/space/reserved-batches-exceed-a-quota.md). The manager could instead name the files that are near their quota in each renewal; that was not built.

## Polling readers

| Option | Verdict |
|---|---|
| Every callback waits for the batch | Not built. Each read of a fresh write would take up to 1.25 s |
| The callback returns the dirty bytes | Not built. A crash of the writer could take back bytes that were read, and each poll would still cost a callback |
| The reader waits at the primary when it repeats a read | Not built. It would also wait for a writer that is dead or has finished |
| The writer recognizes polls by earlier callbacks for the range | Not built. Other reads share those callbacks, and would wait too |
| **The reader marks its polls, and the primary keeps their callbacks apart** | Chosen |

A poll is answered as any read, after a flush of what was written before it, so P6 needs no new argument. A poll of a hole returns at once. One that meets dirty bytes waits, and so
also stops its thread from polling for most of the time.

| Limit | Reason |
|---|---|
| Only an identical range that had no written byte is a poll | `cat` reads the end of a file twice, and a status file is read short again and again |
| Only within 250 ms, and never the next record of a stream | A thread that polls many writers in turn would wait for each one's batch. The price is that the first read of a record cuts a new batch short if the record is already there: with `--poll` there are 0.10 to 0.12 stripes and 0.03 inline flushes per record, against 0.07 and 0.01 |
| Not on a node that writes the file | stdio reads the blocks around its own records |
| A read waits for one batch at most | Its later rounds are ordinary once it has bytes or is 100 ms old, and so is a callback that was queued for 100 ms |

## The readers' own cost

A reader gets the records of a batch with one lookup, and adjacent ones with one get. One that reads them singly depends on read-ahead, which waits until the writer releases its leases.
The release used to travel with the next flush or after 250 ms. An extended batch now sends it at once, which costs no further message.

| Simulated messages of a reader for 128 records, one call each | |
|---|---|
| `pread_wait`, with the lazy release | 260 |
| `pread_wait`, with the immediate release | 79 |
| `pread` every 5 ms | 197 |

## Through a mount and Python

Six servers on a loaded machine, one run each, at 16 records a second for each writer.

| | b63f1d44 with the bug fixes | Now |
|---|---|---|
| Four writers and a polling reader on five mounts, 512 records: flushes; callbacks | 534; 2,939 | 101; 276 |
| Their write-to-read p99, s | 0.03 | 1.23 |
| One writer and `follow`, 128 records: flushes | 134 | 20 |
| Their longest write-to-read, s | 0.05 | 1.21 |

The simulator's default workload extends about ten batches per seed, but a poll waited for one only twice in 300 seeds. With a temporary workload of survey writers and polling readers it did so
20 times in 300 seeds, and none failed. `slow_writer_test.cc` scripts those cases.

## What remains

A writer that waits for its reader beside a much faster stream of its own [is not recognized](../bugs/stripes/heartbeat-hides-a-stall.md#what-remains).

A writer's network thread still wakes about 2.2 times per record, by `strace`: for 15 acknowledgements of each stripe, and for timers. Writers with less than 128 KiB in 1.25 s, frequent fsyncs and clusters without stripes are unchanged.
