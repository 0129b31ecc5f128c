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
