# Metadata backup and recovery

## Problem

At 0270fed no copy of etcd could be restored. One reader that opened a session after `etcdctl snapshot save`
raised the revision that the servers had seen, and M3 then refused the snapshot for good. Raising the revision by
hand made the cluster serve, but is unsafe: an old store reuses inode numbers, resumes finished truncations,
names outdated in-sync sets, and shows deleted files as empty ones.

## Where the backup goes

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| A file of SeamFS itself | Reading it needs the map and a session, which are what is lost. |
| A reserved group in each store | Replication, scrub, space statistics and the test for a blank disk would all need an exception. |
| A periodic `etcdctl snapshot` | It costs the whole database each time, up to 8 GiB, so it is minutes old. It does not run in the simulator. |
| **A log of records, in a file beside the segments** | |

The leader makes every write, so it needs no etcd snapshot or watch. A scan in pages, plus the writes committed
during the scan, is consistent. The same stream then continues with changes alone. It also serves
`seamfs backup`, and reads an old etcd for a recovery.

The first version sent changes on the leader's 50 ms tick. Commit points change the revision every 5 s during a
survey, so about 1% of the losses would have found the backup one revision behind, and ended all sessions. A frame
now joins the transaction that has its changes, and leaves together with the map update.

The first scan asked for 500 keys from its position to the end of the store, and took 26.0 s for 100,000
directories (11.5 MB). The explanation is that etcd visits every key of a range, whatever the limit. With ranges
that end near the page, it takes 2.8 s. Recovering that namespace takes 7.6 s. These are single runs of a test build
on a loaded machine.

## Why every disk also saves the map

A file in the backup without data on any disk is empty, deleted or lost. Worse, a power loss can undo a deletion
in some groups only, and the file would return with zeros. The disks cannot tell these cases apart unless the
tombstone is durable before the deletion. Saving the whole map for that also gives a recovery the current
membership when its backup file is months old. The cost is that a deletion frees space up to 0.5 s later.

Deriving every in-sync set from versions alone was rejected: two outdated copies look like a complete pair when
the current holders are missing. The newest map is kept unless a disk that has seen a later revision contradicts it.

## What the simulator found

`seamfs_simulator --faults metadata_loss`. The first 5,000 seeds had 2 failures. With servers that first start on
blank disks, 13 of 3,000 failed.

| Failure | Cause | Fix |
|---|---|---|
| A saved file was shorter | The store lost its last commit under running managers. A warm takeover skipped no revisions, reused the lost one, and repeated a finished truncation. | Every term skips revisions. Skipping only when a server had not reported was tried first, and failed again when blank disks reported. |
| All names were lost without a refusal | etcd and all servers started blank and formed a new cluster. Its revision passed that of the young real cluster, whose servers it then accepted. | A cluster also skips revisions when it has created its groups. |
| A file got no name | It was only on two disks that were missing at the recovery. Their revision was known, so their return went unnoticed. | The head lists those disks, and their return asks for another recovery. |
| A server was marked down forever | A blank server had registered with the empty store as incarnation 1, and kept it. Its peers remembered a higher one. | A recovery never lowers an incarnation. An empty store waits 2 s for all initial servers. |
| All names were lost after a recovery | Most servers had formed a new cluster on blank disks. The real disks that were present held no group, so they did not count as another file system. | A disk belongs to a file system once its saved map has groups. |

## Details of the design

These describe commit cb35149c.

### What the disks keep

| File in a data directory | On | Contents | Written |
|---|---|---|---|
| `metadata/backup` | One disk on each of up to five hosts | Every key of etcd | With each change of the namespace; other changes every 0.1 s |
| `metadata/state` | Every disk | The cluster map, the [state of the files](file-state-table.md#the-state-of-files), and the ID counters | After each change of the map, at most every 0.5 s; at once before a primary applies a truncation that changes several groups |

A disk deletes a file's data only after it has written the tombstone, or has failed to.

Both files consist of frames: a length, a CRC32C and a message of `src/shared/protocol/backup.proto`. Each save appends the map's updates
to `metadata/state`. The file is rewritten after a snapshot, and when the updates are as large as the rest. A
backup is a log. The leader scans etcd, 1,000 keys at a time, and adds the writes that it commits meanwhile.
After the scan it appends only the changes, so an idle cluster writes nothing. A frame is marked as
consistent if the frames up to it give etcd's contents at one revision. A new backup replaces the previous
one at its first consistent frame. Within a term, the previous one gets every change until then. After a manager failover the
backup lags until the scan ends, and `seamfs status` warns if that takes over 5 s.

A new scan starts with each term, when fewer than three of the disks remain, and when the changes exceed the
scan's size by 4 MiB. `seamfs backup` writes the same format, so `--from` also accepts a copy of
`metadata/backup`.

### Recovery

A leader that [refuses to serve](manager-state.md#transactions-and-election) executes the command. It asks
every disk for its map and the versions of its groups, and reads each distinct section of their files' state once. Its source is the newest of etcd, the disks' intact backups
and the given file. If an earlier recovery has left changes of the file out of a newer source, the file is used, and
only with `--accept-loss`. The leader writes the difference to etcd and ends its term. An interrupted recovery leaves etcd
marked as unusable, and can be repeated.

A missing in-sync member may have continued with any other disk. If one is missing, a missing disk of a second server
therefore needs `--accept-loss`, also if the newest map has it in no group, unless it was removed.

Two servers have seen the revision of every acknowledged change, and one disk has stored it (M7). The source is **exact** if it has
every revision that a disk has seen, and either no server is missing, or one is and no other has restarted. It is then restored unchanged, and
sessions continue. Otherwise the command says that changes may be missing, the servers stop serving for the longest timeout of any session, and these rules apply.

| Item | Rule |
|---|---|
| Sessions | All end. |
| Groups | They come from the newest map on any disk. If another disk may have joined later and has a newer copy, the newest copies become the in-sync set. All members count as restarted, so a group [waits for missing disks](disk-evidence.md#missing-and-old-disks) as after a power loss. |
| Stripe sets | Each gets a new epoch and is repaired. Every disk with fragments of a set becomes a member. If the newest map may be outdated, so do the missing disks, except those of removed servers. A set that gains a member is retired. |
| Deleted files | A file with a tombstone on any disk stays deleted. |
| Files without a name | They are linked into `lost+found`. The disks list all their chunks, and the file gets a layout that maps each to the group that stores it. A recovery after missing disks have returned checks the layouts of all files. Unlinked files that were still open go there too. |
| Uncertain layouts | A layout that no group stores is uncertain if the chunks also fit another one, with a group that has missing disks, or a loss that was accepted after the file's creation. The file is read-only (`EPERM`), and its holes and size count as lost (R8), until a recovery lists those groups. |
| Files in the trash | By the source or the newest map, which also marks the open files that were deleted without a trash. They may have been restored, and become `lost+found/INODE-NAME`. They stay marked in the map until they are renamed. |
| Seals | They come from the newest map. |
| Protections | Those of the source and of the newest map are kept. |
| Contents of a deleted directory | They were moved, and become `lost+found/INODE-NAME`. |
| Truncations | One is resumed only if it had begun to drop bytes. If it may have finished, only the groups that it resizes and that have not [recorded](returning-servers.md#bytes-that-the-primary-lacks) it apply it. |

Every recovery continues above the highest identifiers that any disk knows. It skips a random count of at least
2⁴⁰ revisions, 2²⁴ inode numbers, 2²² session IDs and 2¹² stripe set IDs.

### Limits

- If the source is not exact, newer renames, hard links, attribute changes, directories, symbolic links and files without data
  are lost. A file that was unlinked in the last seconds may return, whole.
- A truncation that never returned may stay applied in only some groups if every disk that saved its map is missing.
- The leader holds the metadata in memory during a recovery, and `seamfs backup` holds the file in memory.
- A server that registered with an empty etcd may exit once after the recovery, or when the real etcd returns. Start it again.
