# Holes and the end of the file

The first attempt, ef4b566, was reverted before 0.2.0, because it was not verified enough and one of its tests failed.
The [second](#second-attempt) is in 0.3.0.

## Problem

segyio uses stdio, which reads the 4 KiB block around every seek. strace shows four reads at the end of the
file and three writes per trace. A read past the end costs a read request, a flush and a size query. In a presized
file the same reads meet holes, and a hole costs four round trips: read, size, read, size.

## First attempt

- **Tail lease.** A client that has written to a file and reads past its end asks every group for a read lease from
  there on. The request revokes nothing, and backs off exponentially if it is cropped. With all grants the client
  queries the size once and keeps the last 64 KiB that it saves. It then answers those bytes, the holes between them and the
  end of the file itself. A revoke, a lost write or an idle second ends the lease. Zeros below an unsaved
  write still take the old path, because they would never have existed if that write were lost. Pure readers take no such
  lease: a dead follower would block the writers.
- **A truncation revision in read replies.** A size is a lower bound until the next truncation. With the revision,
  the second size query is unnecessary, and a hole below an earlier size needs none.
- **fstat** refreshes the inode and queries the size concurrently, since a layout never changes.

### Measurements

Simulated round trips, the same with 3 and 12 servers: 3 for the first hole, 1 for a later one, 1 for fstat, and
at most 5 for a small file's create, write and close, which the commit does not change.

Real mounts on loopback, default local cluster, 1,000 traces, three runs each. The machine was overloaded, the two
versions ran 20 minutes apart, and ef4b566 was built with `-O1` and contains all other changes since 0270fed. Only the
ratios within a run are comparable, and the gain of each change by itself was not measured.

| | 0270fed | With the design | Target |
|---|---|---|---|
| segyio, MB/s | 7.9, 11.4, 9.8 | 37.9, 42.4, 39.0 | |
| pwrite on the same mount, MB/s | 142, 298, 241 | 150, 232, 180 | |
| Ratio | 0.06, 0.04, 0.04 | 0.25, 0.18, 0.22 | At least 0.5 |
| `segy_survey.py`, three writers, s | 7.01, 6.80, 7.72 | 2.15, 1.94, 1.68 | |
| The same on a local disk, s | 0.61, 0.82, 0.71 | 0.51, 0.42, 0.50 | |
| Ratio | 11.5, 8.3, 10.9 | 4.2, 4.6, 3.4 | At most 4 |

On an earlier base, seeds 1 to 1,000 of the default mode passed. The last 600 had 9,939 reads under a tail lease, 1,042
revokes of one, 218 cropped grants and 20,399 holes below an earlier size.

Its failing test probably waited behind read-ahead, which still saw a stride in the local reads.

## Second attempt

| Change | Reason |
|---|---|
| Local answers come before read-ahead sees the read | The test above. A writer now sends no lookup for 96 records |
| A snapshot of the size and extents replaces "everything above the size is known" | It serves holes in a presized file and under a strided write lease too, without a tail lease |
| A hole is checked against the leases when it is read: one of them must be older than the snapshot | Leases are released in many functions, and none of them needs a hook |
| The first group revokes leases on the largest offset before an extension | Since the first attempt, `fallocate` had stopped freezing files, so the old code would have returned a stale end. It also waits for the grace period |
| Saved extents move to the clean layer | The first attempt copied them into a map of its own |
| The lease ends after a second without writes | A follower that once wrote would have kept taking it from the writers |

The simulator has a writer that reads around each position. 600 seeds had 7,538 local reads of the end, 670 of holes, 1,172 revoked
snapshots and 272 cropped leases. Without the revoke, the crop check, the flush record or the extension's revoke, a seed among the first 30
fails. No seed found the removal of the lease-age check in 30 s, so it has only a scripted test, as have the renewal and the grace period.

1be985a and 1c66303 alternately, on an idle machine, by `bench/write_patterns.py`:

| | Before | After | Target |
|---|---|---|---|
| segyio on loopback, MB/s | 12.7, 15.6, 17.9 | 66.6, 78.3, 80.0 | |
| Ratio to pwrite | 0.10, 0.09, 0.09 | 0.48, 0.40, 0.41 | 0.5, missed |
| segyio at 2 ms, MB/s | 2.6, 2.6, 2.5 | 58.8, 51.1, 58.7 | |
| Ratio to pwrite | 0.02, 0.02, 0.02 | 0.47, 0.44, 0.43 | 0.5, missed |
| Three writers on loopback, s | 2.38, 2.11, 1.85 | 2.00, 1.70, 1.79 | |
| Ratio to a local disk | 2.5, 3.0, 2.7 | 2.6, 2.8, 2.1 | At most 4 |
| Three writers at 2 ms, s | 5.12, 5.05, 5.11 | 4.74, 5.46, 5.21 | |
| Ratio to a local disk | 5.9, 6.2, 6.3 | 7.1, 6.4, 8.0 | At most 4, missed |

## What remains

- One writer is limited by its seven system calls per trace. On local tmpfs, segyio reached 0.42 of pwrite in one run. Waking an idle
  FUSE worker for each request costs 20% of the mount's CPU time. Disarming the wake-up while a worker polls was not built, because a
  preempted poller would then delay every request.
- Three writers read bytes under each other's write leases, twice per trace. P6 requires a callback each time, so 334 traces take at least
  2.7 s at 2 ms, which is about the whole target. Read leases on those bytes would revoke the neighbour's pattern, and were not tried.

## Details of the design

These describe commit cb35149c.

### A writer's own reads

stdio reads the block around every seek, so a writer often reads holes or the end of its file. If a client that has written within
a second meets a hole under its own leases, it takes a **snapshot**: the size, and the extents of the next 256 MiB. Each hole in
it then needs no request while the client keeps a lease on it from before the snapshot (C8).

If the read meets the end of the file, the client first asks every group for a **tail lease**: a read lease from there to the largest
offset, which revokes nothing. If all grant it whole, the size is exact, and the client also keeps the last 16 extents that it saves.

A revoke, a lost write, or a second without reads or without writes ends both. Each snapshot that meets another node or answers fewer
than 16 reads doubles the number of reads before the next, up to 4,096. Zeros below an unsaved write are still read from the
servers, because they would never have existed if that write were lost.
