# Which disks count as evidence

## The problem

Recovery took the newest of any two restarted in-sync servers. Two servers that started on unmounted
directories agreed on an empty group and erased the third copy: 22 of 96 MiB read as zeros under a
healthy status.

## Options

| Option | Verdict |
|---|---|
| Refuse to format a directory for a server that the manager knows | Makes every disk replacement manual, and does nothing about old copies. |
| A disk identity alone | Stops blank disks. A restored snapshot has the same identity. |
| Compare with lease epochs in the map | Misses a snapshot from the current epoch, which can last for months. |
| Record each epoch's marker at the manager before serving | The same blind spot, and one more etcd round trip in every failover. |
| Identity, plus commit points that are recorded in the background | Chosen. Nothing is added to an fsync or a failover. |

Publishing each commit point would send a map update to every client twice a second. Only a new
primary needs the value, and its election changes the group anyway, so the manager raises it in
memory and stores it every 5 s.

## Why one witness is not enough

With two blank disks and one intact one, recovering at once is tempting. If the intact one is slightly
old and the real disks come back, the group has forked. Waiting costs one command, and that command
records no loss in this case. The price: an in-sync set of two, a restart of both and one blank disk
used to recover unattended and now waits.

The first version treated a disk that is known to be old like a blank one. Inside the fault model the
simulator then needed the operator in 13 of 1,200 seeds. A single witness now suffices when all
other members are present with old copies of their own disks.

## Telling a lost commit from an uncommitted tail

A late copy that is ahead of the recovered history is normal: an old primary has writes that nobody
acknowledged. Keeping all such copies would stop groups after ordinary power cuts. So each copy
stores the commit point that it has heard, and each recovery stores the range that it skipped.
The first design compared versions, which fails on paper: an epoch marker on an old disk outranks
real writes on a newer one. Gaps and the choice of the best copy use the last write or truncate.

## What an accepted loss covers

The manager sees no writes, so no node knows which files the lost copy had. Options:

- Fail every read of the group. This throws away a survey for the sake of its last second.
- Let the group report a larger size, so that readers run into `EIO`. It inflates small files by
  megabytes of zeros.
- Fail holes and the end of the file in all older files until a truncate confirms the size. Chosen. It
  is harsh on small files, but a short read would pass for a complete file.

Failing coherent extent lists on the server, to stop `SEEK_HOLE`, was wrong: `utimens` uses them to flush
other nodes. The list now carries a flag, and only the seek fails.

## Results

With two of three disks destroyed after the third had missed 10 of 2,010 records, `accept-loss` gives
2,000 correct records and 10 with `EIO`. In `--mode beyond --faults none`, the first failing seed is 2
without the identity check, 12 without the version check, 171 without R7 and 1 without R8.

## Details of the design

These describe commit cb35149c.

### Missing and old disks

A data directory gets a random `disk_id`, in `identity.toml`, when it is formatted and when its store
loses data. The ID of a directory that was migrated from format 1 is odd, and only such a disk
matches an in-sync member of format 1.

**R6.** A restarted member is a *witness* only if it has the disk that the in-sync set names, and every
mutation that the manager or another copy knows to be committed. A recovery that needs restarted members waits for these:

| In-sync set | Evidence |
|---|---|
| Two or three members | Two witnesses, or one and old copies of all other members' disks |
| Four, of which one may lag | Two witnesses and a third member that at most lags, or two witnesses and old copies of both other disks |

A blank or unknown disk is filled afterwards and never counted. Each copy also stores the version that all members have had. A member
below that of a witness does not lag: its disk is old.

| Who knows a commit | After at most |
|---|---|
| The disks of the members | 0.2 s and one write |
| The leading manager | 0.6 s |
| etcd | 6 s, or the group's next change |

**R7.** A disk that is old by less than these times passes for a witness. Each recovery from restarted
members therefore records a *gap*: the versions between its last write and its lease epoch. A copy
that knows a commit inside one of the last 16 gaps is neither resynced nor deleted. When it appears,
the manager stops the group.

A group without enough evidence waits, and so do reads and writes. `seamfs status` names each disk
that is missing, old or conflicting, and the files. After `seamfs accept-loss`, each waiting
group continues from its best copy:

| Best copy | Result |
|---|---|
| A witness, after the loss of two disks. In a set of four, a second member must be present that at most lags. | Nothing is lost, unless that disk is undetectably old. R7 still protects disks that return. |
| Otherwise the copy with the newest write, which may be empty | The group records a loss. The other copies that are present are overwritten. |

A disk that returns with writes whose loss was accepted stops its groups until the next `accept-loss` (R7).
Between an accepted loss and the group's next write, the rewrite of a stripe does not count as a write: the loss retains the old stripe.
Nor does a [band record](columns.md#bands-and-columns), which a read may store.

**R8.** Nobody knows which bytes a lost copy had, so a loss covers every file that existed. In those files:

- `stat` fails with `EIO`, because the file may have been longer, and so does `open` on a mount. So do reads of the group's bytes
  from sessions that began before the command, because a lost write may have replaced them.
- `seamfs salvage` lifts both.
- A read that meets a hole in that group or the end of the file fails with `EIO`, and so do
  `SEEK_DATA` and `SEEK_HOLE`. `stat` of a salvaged file gives a lower bound. `sendfile`, `splice` and `copy_file_range` fail
  beyond it, and `SEEK_END` on a mount fails. `seamfs_pread_wait` waits for the bytes.
- `seamfs holes` and `seamfs extents` report the loss and list what is there. Pass `--records` to see
  a missing end.
- Writes work, and their bytes can be read. A truncate settles the size and ends the loss above it:
  `truncate -r FILE FILE` confirms the present size.
