# The cost of the bug fixes since 0.4.0

b63f1d44 and 39a01780 ran alternately, three times each, on a 32-vCPU AMD EPYC guest, with 16 servers on tmpfs. Every survey verified its bytes, without an error.
39a01780 has the first fixes of the deletion proofs, the mount and `copy`. Their later corrections are not measured.

In the third pair the guest waited 429 and 1,088 s for its host's CPUs, against at most 6 s in the others, so that pair measures the host.

| Workload | b63f1d44 | 39a01780 |
|---|---|---|
| `bench survey --writers 400 --readers 40 --bytes 12GB`, saved GB/s | 1.84, 2.86, 2.52 | 2.91, 2.89, 0.77 |
| Its write-to-read p99, s | 3.1, 3.4, 3.2 | 3.0, 3.5, 8.9 |
| 32 writers and 4 readers on 8 mounts, 4 GB, saved GB/s | 0.91, 0.81, 0.78 | 0.87, 0.87, 0.40 |
| `examples/segy_survey.py write`, 20,000 traces from 4 mounts, s | 34.1, 33.3, 33.2 | 33.9, 32.8, 50.0 |
| `bench/copy_rate.py --gigabytes 2`, GB/s | 1.16, 1.10, 0.39 | 1.10, 1.11, 0.49 |
| `sendfile` of 1 GiB from a new mount, MB/s | 395, 346, 341 | 249, 256, 213 |
| A mapping of 1 GiB on a new mount, MB/s | 415, 376, 350 | 261, 245, 221 |

Only `sendfile` and mappings differ in the undisturbed pairs. They lose about a third to [synchronous read-ahead](../bugs/mount/read-ahead-waits-for-aio-writes.md).
MPI-IO, real disks and the time of a move are not measured.
