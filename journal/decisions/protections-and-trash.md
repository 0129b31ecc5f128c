# Protections, the trash and sealed pages

`: > live.sgy` erased half of a running survey, `rm` had no undo, and `numpy.memmap` failed with `ENODEV`.

## Shrinking

The manager knows no sizes. It accepts only a grow-only truncate of a protected file, and the client converts a refused one
whose size is not smaller. A client that lies about the size still drops no byte.

## Trash

A hidden directory would need no new calls, but `rm -r` could empty it and users could list each other's names. Entries are
instead keyed by their audit event, so the oldest comes first and a new leader loads none of them.

The manager asks the primaries for the sizes, 250 files in one command each. Without sizes, `statfs` could not count the
trash as free, and a small shortage would purge all of it before the servers reported any freed space. Empty files are purged
at once, which is also how the benchmark cleans up through a mount.

A recovery from an old backup would put a file that was restored meanwhile back into the trash, where it would expire. Such a
recovery moves the whole trash to `lost+found`.

## Sealed pages

| Option | Result |
|---|---|
| The existing lease for each read request | All pages are dropped every 2 GiB, and at the last close |
| No lease, and a delay before a seal is lifted | A mount would have to poll the manager |
| One lease on the first byte | Chosen. Lifting a seal is the first phase of a truncation, which revokes every lease |

Pages outlast the last close without a lease, because nothing can read them. The next open takes the lease, and then compares
the seal's revision with that of the pages. That costs an open two more round trips. Ten depth slices of 2.4 GB took 0.39 to
0.43 s when repeated, against 0.36 to 0.40 s on ext4. On a file of 9 MB the open dominates: 15 to 68 ms against 1 to 6.

The first `bench/depth_slices.py` hung: it used the admin certificate, which storage servers refuse, and the client retried
forever. Such calls now fail with `EACCES`.

## A restore of a sealed file's earlier name

A file can lose one of its names and then be sealed. `link` is refused from then on, but the trash still restores that name. This stays so:
the trash promises to return what was deleted, the bytes and the seal are unchanged, and a refusal would fail the restore of the whole directory.
`HardLinkTest.SealDoesNotPreventTheRestoreOfAnEarlierName` checks it.
