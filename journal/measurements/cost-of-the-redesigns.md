# What the redesigns of 0.4.0 cost a survey

Format 4, the space ledger and the inode leases all touch the survey's path. 400 writers and 40 readers ran on an idle machine of 32 cores, and verified
every byte. The commits alternated, after one warm-up each.

| | 38d0f23 (0.3.0) | 5a05ce8 |
|---|---|---|
| 16 servers on tmpfs, 12 GB: saved GB/s | 2.86, 2.80, 2.96 | 3.02, 2.91, 2.87 |
| fsync p99, ms | 487, 445, 445 | 411, 403, 453 |
| Write to read p99, ms | 2,550, 2,953, 3,087 | 1,611, 1,879, 2,684 |
| 6 servers on one virtual disk, 8 GB: saved GB/s | 0.83, 0.46, 0.44 | 1.00, 0.46, 0.45 |
| Longest fsync, ms | 2,588, 4,616, 6,896 | 3,045, 4,714, 6,264 |

Neither rate differs by more than the runs do. The disk had two speeds, which both commits met in the same round. The new commit's warm-up on it had an fsync of 9.5 s.
The figures are the net effect of all changes; none was timed by itself.
