# Checksums for metadata records

etcd checksums its Raft log but not its database, and each member answers from its own. One flipped bit turned the tombstone
`[2, 3)` into `[2, 7)` and erased a survey. Another changed a layout, and 375 of 640 records were wrong without an error.

| Option | Why not alone |
|---|---|
| A checksum in each value | A damaged key makes the record absent, or shows an older valid version |
| A majority of the members | A rejoining member copies the leader's database, so one flip becomes two of three |
| etcd's hash comparison, and a rebuild of the odd member | For the same reason it can erase the only intact copy |

We use the first two, and a valid copy outranks a majority. A repair is an ordinary guarded write, which reaches every
member. It cannot repair a head, because that member then fails every guard; its supervisor discards its database. The
records under `state/` drive deletions, so the head also has the sum of their checksums.

The checksum is an undefined Protobuf field, which 0.2.0 can parse. Writing it during the upgrade would still be wrong:
0.2.0 keeps unknown fields when it changes a record, and would store a stale checksum. Until format 3 is enabled, only the
comparison of members applies.

## Revived records

A flip in the key of one of etcd's own deletion markers, which exist for under a minute, revives the deleted
record in that member at its next cold start. The repair prefers that copy, because it looks the same as a record that damage
has hidden in two members. Under `state/` the sum detects it. We expected a revived directory entry to fail with `EIO`. A test
showed three results:

| The file had been | The old name |
|---|---|
| Deleted | Failed with `ESTALE`, also for `rm` and a new file of that name |
| Renamed | Failed with `EIO`, also for `rm` |
| Moved to the trash | Worked, until the file expired under it |

The inode contradicts the entry in each case, so the first call that uses the name now deletes the entry again. After a rename
it does that only if the new entry exists, so it never deletes a file's last name. A listing has no inodes, and drops only the
entries of the first kind.

## Details of the design

These describe commit cb35149c.

### Damaged records

Each value ends in a CRC32C of its key and its contents, and the head has the sum of the checksums under `state/` (M6).
The leader adds them to older records in its first term after an upgrade.

Every read is repeated on a second etcd member. All three are compared in a full scan at the start of each term, once a day
and on `seamfs scrub`. A new leader repeats a scrub that has not finished.

| Damage | Reaction |
|---|---|
| A copy is corrupt, missing or old | The newest valid copy is rewritten to all members, and the log names the key. A record without a checksum needs two equal copies |
| A member's head is corrupt, or behind both others | Its manager moves its data aside, and it copies another member's |
| No running member has an intact copy | The manager refuses to serve and keeps the backup, from which `seamfs recover` restores the record |
