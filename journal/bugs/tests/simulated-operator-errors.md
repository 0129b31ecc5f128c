# Two errors of the simulated operator

A sweep of 6,000 seeds with `--mode beyond` at commit a856dc5f found both. A developer, a model, traced them. Only the simulator's
operator changed, and no check did. Both seeds are in `failed_seeds.txt`.

## Seed 72002398: missing bytes

`list_extents` reported a hole where a write had been acknowledged. Targets 0 and 1 were the group's only in-sync members, and had
stored the write at version 1.9. The commit point in etcd was still 1.4.

| Time | Event |
|---|---|
| 3.65 s | Both lose power, 4 ms after the acknowledgement. Target 1 gets a blank disk. |
| 5.67 s | Target 0 gets a copy of its disk at version 1.4. The group waits. |
| 15.89 s | The status lists no waiting group, 0.16 s after their epochs changed. The operator looks for fragments of the stripes that the mounted disks reference. Only the copy of target 1 at version 1.4 has one that it needs, so it mounts that copy. |
| 16.42 s | The group serves version 1.4. |

Every disk that held the write was thus rolled back to a copy that no node can recognize as old. The
[assumptions](../../../docs/guarantees.md#assumptions) exclude that, and the disk swaps and `return_disk` avoid it, but `complete_stripe` did not.
It now skips such a copy while another one is mounted. In this seed the status then names target 1, and the operator mounts its newest disk.

## Seed 72004408: a saved file is missing

The file was intact, under a name that the operator did not try.

1. `file-0` is unlinked, and the first recovery links it as `lost+found/2-file-0`, like any file in the trash.
2. The second recovery uses a backup file without that inode, and links it as `lost+found/2`. The operator renames it and writes to it.
3. The third uses a backup file from after the first, with `--accept-loss`, which discards newer names. The file is `lost+found/2-file-0` again.

The operator tried only `INODE`. It now also tries `INODE-NAME` before it reports a file as missing, and the inode number, size and
records are then checked as before. An unlinked file that returns as `INODE-NAME` is still not checked.
