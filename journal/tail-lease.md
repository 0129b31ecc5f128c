# Holes and the end of the file

Commit ef4b566 has this design, its tests and its manual text. The next commit reverts it, so none of it is
in 0.2.0: it adds a lease path that was not verified enough, and one of its tests fails.

## Problem

segyio uses stdio, which reads the 4 KiB block around every seek. strace shows four reads at the end of the
file and three writes per trace. A read past the end costs a read request, a flush and a size query. In a presized
file the same reads meet holes, and a hole costs four round trips: read, size, read, size.

## Design

- **Tail lease.** A client that has written to a file and reads past its end asks every group for a read lease from
  there on. The request revokes nothing, and backs off exponentially if it is cropped. With all grants the client
  queries the size once and keeps the last 64 KiB that it saves. It then answers those bytes, the holes between them and the
  end of the file itself. A revoke, a lost write or an idle second ends the lease. Zeros below an unsaved
  write still take the old path, because they would never have existed if that write were lost. Pure readers take no such
  lease: a dead follower would block the writers.
- **A truncation revision in read replies.** A size is a lower bound until the next truncation. With the revision,
  the second size query is unnecessary, and a hole below an earlier size needs none.
- **fstat** refreshes the inode and queries the size concurrently, since a layout never changes.

## Measurements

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

## What remains

- `TailLeaseTest.OnlyWriterReadsEndOfFileWithoutRequests` times out while read and size requests are held. The
  unconfirmed guess: read-ahead still sees a stride in the local reads and sends requests, and later messages queue behind them.
- Not run: the `beyond` mode, the mount's differential test, sanitizers, clang-tidy, and rates at a 2 ms round trip.
- segyio makes seven FUSE requests per trace and the pwrite loop two, so 0.5 may need more than local answers.
- Growth by ftruncate or fallocate still freezes the file. A request to the first group alone would have to revoke tail
  leases, and must not be applied again after a failover and a truncation.
- `ls -l` and tar still send one request at a time. A size fetched before the stat call began breaks P4 unless a lease covers it.
