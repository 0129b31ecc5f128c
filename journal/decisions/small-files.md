# Round trips of small files, and the cost of small writes

## Problem

tar extracted 20 files of 47,008 bytes a second at a round trip of 2 ms. The aim is 90, twice the rate of CephFS. For each file tar makes a lookup, a create,
five writes, `utimens`, `chown`, `chmod` and a close. Each change of attributes ended with a size query to all servers, and `utimens` began with
a listing from all groups and another size query.

## Changes

| Change | Saves for each file |
|---|---|
| The reply to a SETATTR uses the leased inode and the known size, as that to a LINK does. The kernel asks again before it shows them. A truncate and a file with cached pages still query | 3 round trips |
| A size reply says whether another session has a write lease. If none has, `utimens` needs no listing to save their writes | 1 round trip |
| `/proc/TID/syscall` stays open, and the mount yields for 50 µs before it sleeps | CPU time and timer slack in each extending write |

## Measurements

Release builds, six servers on tmpfs and the client on four cores, at a load of 140 to 160 on 32 cores. The old and the new mount ran alternately.
The round trips are the difference of the times at 50 and at 2 ms, divided by 48 ms, for 20 files.

| | Before | After |
|---|---|---|
| ms per file at 50 ms | 726, 714, 706 | 527, 509, 506 |
| ms per file at 2 ms | 81, 83, 69 | 56, 53, 51 |
| Round trips per file | 13.2 | 9.5 |
| Socket sends per file | 46 | 22 |
| etcd transactions per file | 4 | 4 |
| segyio writes, MB/s, median and range of three | 69 (57 to 79) | 93 (74 to 131) |

Both aims are missed: tar is 1.5 times as fast instead of 4.5, and segyio 1.35 times instead of 2.

## Not built

| Option | Reason |
|---|---|
| Fewer transactions | The create and the three changes are separate calls, and each is durable on return. With the lookup and the flush, those six round trips alone allow 83 files a second at 2 ms |
| A write lease with the create | Primaries grant leases, and the manager cannot. A request right after the create overlaps only with one FUSE reply. The pattern of the previous file already covers the later writes |
| Negative lookups under the directory's lease | It saves one round trip, and only in a directory whose names the client knows completely |
| No inspection under a tail lease | `RWF_APPEND` would no longer be saved on return. segyio's seven FUSE requests for each trace would remain |
