# Applications beside CephFS

[measurements-0.3.0.md](measurements-0.3.0.md#against-cephfs) has the table. All runs shared a 32-core machine with other work, at a load of 100 to 300.

The first run was against CephFS without LazyIO. Its worst ratios decided what to fix:

| | First run: SeamFS, CephFS | Change | SeamFS afterwards |
|---|---|---|---|
| NetCDF-3 writes, MB/s | 1, 25 | It reads at the end of the file before each write of 8 KiB. The only writer now answers that itself | 37, 34, 58 |
| Extracting small files per second | 10, 72 | Fewer round trips for the create and the leases. Four etcd transactions remain | 12, 12, 13 |
| Archiving them | 36, 117 | [Inode leases](../decisions/inode-leases.md) | 437, 383, 636 |
| `ls -l` | 206, 558 | The same | 364, 842, 745 |

In that run CephFS read ior-easy at 11 GB/s. IOR's `-C` shifts the ranks by one node, and it saw a single node, so each rank read its
own page cache. The script now tells IOR that every rank is a node.

The worst data ratio left is ior-hard through HDF5, at 0.36 of LazyIO. IOR creates a dataset for each segment, and HDF5 inserts 2 KiB
after every third to seventh. `strace` shows 3 ms in each `pwrite`, presumably a lease request. No exact lease predicts such offsets.

The survey's target of six times LazyIO was missed, at 2.1 in one series of three runs and 2.40 in another. An earlier version reached 3.7 to 4.5
on an idle machine, so the load is the likely cause. That was not verified.
