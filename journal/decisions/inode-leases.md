# Inode leases

## Problem

`ls -l` and tar make one call at a time, and every name and size cost a round trip. To overlap them, a client must ask before the
call starts. Without a lease, that answer could miss a rename or an fsync that another node has completed meanwhile (P3, P4).

## Options

| Option | Verdict |
|---|---|
| READDIRPLUS, or entry and attribute timeouts | Stale names and sizes |
| Send a path's lookups and the size query together | FUSE does not say which requests belong to one system call |
| Lookup leases on the whole file, at each primary | Covers no names, and needs a lease from each of up to eight groups |
| **A lease at the manager** | Chosen. The manager already knows who may write, from the declarations of L7, so one lease covers the name, the size and the bytes |
| The same, with revokes | Allows longer leases. Not built: a stopped holder delays the change by a whole lease anyway |

The cost is a wait of up to 153 ms for a change, at most once a second for each inode. An `open` for writing can wait 103 ms.

## Round trips

Through a mount, on real processes, as the duration divided by a large artificial round trip between the client and the cluster.
Round trips inside the cluster, for replication and etcd, are not counted.

| | Before | After |
|---|---|---|
| `ls -l` in a directory of 40 files, per file | 3.4 | 0.6 |
| The same by a path of two directories | 8.1 | 0.6 |
| tar of those files, per file | 13.5 | 2.5; 0.2 for 200 files in the simulator |
| Create, write and close a small file | 6.7 | 5.4 |
| A hole: the first of a file; later ones | 3.1; 1.0 | 3.2; 1.0 |
| `fstat`; after an idle second | 1.1; 1.1 or 2.0 | 1.0; 1.1, once 1.8 |

The small file's five requests are a lookup, the create, a size query, the lease and the flush. The fraction is etcd's time on a busy
machine. The kernel causes the size query, so the C API has four. Two others were removed: the declaration now travels with the
create, and the reply includes the parent directory, which the kernel asks for next.

## Failures

- The first window depended only on the rate of visits. At a round trip of 12 ms, one file of tar took 170 ms, longer than a lease, so the
  prefetch never started: 14.3 round trips per file. The visited entry now gets a lease too.
- tar writes 10 KiB at a time, and paid four lease round trips before its writes looked sequential. That pattern is now carried to the next file.
- Extraction remains slow. `futimens` takes five round trips, `fchown` three and `fchmod` two, and each is an etcd transaction, as is
  the create. Deferring them would give up that attribute changes are durable on return.

The races are scripted, each with and without its rule. The random seeds list no directories, and so take no inode leases.

One bug was landed: the code for a waiting request was `EALREADY`, which `seamfs recover` also returns, so that command hung. The
simulator's metadata-loss seeds found it.

[Revocable leases](revocable-inode-leases.md) have since replaced these.
