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
