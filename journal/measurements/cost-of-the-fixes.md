# What the fixes of 0.3.0 cost a survey

`seamfs bench survey CLUSTER_FILE --writers 400 --readers 40 --bytes 8GB` ran against `seamfs local up` on tmpfs, on an idle machine of
32 cores. The two commits alternated, after one warm-up each. No byte was wrong.

| | cf04e5a (0.2.0) | 8bc98d3 |
|---|---|---|
| Saved GB/s | 2.47, 2.50, 2.55 | 2.46, 2.48, 2.51 |
| fsync p99, ms | 352, 361, 336 | 344, 403, 378 |
| Median time from a write to its read, ms | 537, 772, 688 | 1,141, 1,174, 1,057 |
| Seconds with the cluster's start and stop | 8.4, 8.4, 8.4 | 8.8, 8.7, 8.6 |

The rate is unchanged, but the readers lag further. The cause of that was not examined. Each run writes for about 3 s, so a cost of a few
percent would not show. The figures are the net effect of all changes since 0.2.0, and cover neither mounts nor real disks.

## On one disk

The same survey ran with all six servers on one virtual disk, alternately and without a warm-up. No byte was wrong.

| | cf04e5a (0.2.0) | c68ba94 |
|---|---|---|
| Saved GB/s | 0.67, 0.85, 1.36 | 0.48, 0.46, 0.44 |
| fsync p99, ms | 2,349, 2,483, 856 | 3,959, 3,691, 3,691 |

The median rate is 46% lower. The cause was not examined. The default stripes of 0.3.0 are narrower and write more bytes, which may explain a part.
