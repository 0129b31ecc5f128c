# One server with eight disks, and 24 GB/s

## Method

A stripe gives each server one fragment, so a survey on one machine cannot keep 16 cores of one server busy. `bench/core_scaling.py` therefore
sends it a survey's fragments directly, from 16 other cores, and reads each data fragment back once. It has no commits. The machine is an idle
32-vCPU guest without AVX-512, and the disks are directories on tmpfs.

| Stored GB/s (share of linear) | 2 cores | 8 | 16 |
|---|---|---|---|
| One network thread for each disk | 1.23 | 4.14 (0.84) | 5.20 (0.53) |
| Two at 16 cores, which is the default there | 1.40 | | 5.87, 6.25 (0.52, 0.56) |
| The same machine, with a buffer pool for each thread | 1.40 | | 6.25, 6.75 (0.56, 0.60) |
| Final, with a pool for each disk | 1.29, 1.33 | 4.75, 4.53 (0.92, 0.85) | 6.24, 5.61 (0.61, 0.53) |
| Control: eight processes with one disk each | | | 6.00, 4.80 (0.58, 0.45) |

**The target of 0.8 is met up to 8 cores and missed at 16.** The pool's mutex was the one lock that the disks shared, and removing it gained 7%.
No serial part shows now: the server keeps 14 of its 16 cores busy, and eight separate processes are no faster. Each GB just costs 2.4
core-seconds instead of 1.6 once all 32 vCPUs work. They are probably pairs of hardware threads, which the guest cannot see.

## What limits 1,000 writers at 24 GB/s

Calculated from [the primary's cost](primary-cost.md). That load is 510,000 records and 16,000 fsyncs a second.

| Resource | Need | Verdict |
|---|---|---|
| Fragments | 31 GB/s stored and 24 sent: 75 cores at the 2.4 core-seconds above, 150 at the cost on 80 small machines | Scales with servers. Eight with 16 cores need 31 Gbit/s in and 4 GB/s of disk each, but full stripes need 16 failure domains. |
| A writer | 24 MB/s, so an fsync within 60 ms | Met unless servers or links are saturated |
| **The current primary** | An fsync covers 1.5 GB, so it meets 1.7 spans: 27,000 commits a second, and as many lookups. At 6 to 13 µs for each record, that is 3 to 7 cores under locks. | **Paced writers use two primaries at a time, which allows 7 to 15 GB/s** |

A span lasts only 90 ms at that rate, so writers that are a second apart use all eight groups, which would just suffice. Writers in step need more
primaries at once: spans of 256 MiB on 24 groups, for four times the requests. A strided index entry would save only a quarter. The
alternative is groups by column, which gives each writer one group and all groups equal load.
