# The kernel's cached size and pages

Read: `fs/fuse`, `fs/splice.c` and `mm` of Linux 6.12.124, and `fs/fuse/file.c` and `notify.c` of a 7.x tree.
Run on Linux 7.3 only. This replaces the conclusions of [mount-appends.md](mount-appends.md) about io_uring.

## Problem

`direct_io` was assumed to keep the kernel from caching anything. It keeps a size for every file, and 7.3
splices through the page cache all the same. On 0270fed, with no failure:

- `sendfile` returned zeros for a saved record, 49 times in 50.
- Appends under a lock at `SEEK_END` lost 15 to 23 of 400 records beside `fstat` pollers.
- `cp` on a node that also writes made 98 of 100 copies short.
- io_uring appends lost 60 of 120 records, and a failed linked write emptied the file.

The second and third have one cause: `fuse_change_attributes_i` ignores a reply if the inode's `attr_version`
rose after the request began. Every write, asynchronous completion and other reply raises it.

## Sizes

| Option | Result |
|---|---|
| A sentinel size above 2^62 | `SEEK_END` beside `fstat` was wrong in 71 to 133 of 200 calls |
| `NOTIFY_STORE` of the last byte | Raises the size. But it also writes that byte into a cached page, and reading the true byte costs a flush on its writer |
| The same from a null address | **Chosen for growth.** `fuse_notify_store` sets the size before it copies, and the failed copy changes no page |
| Rely on replies to lower a size | Ignored beside any local activity. No notification lowers a size |
| The mount repeats `statx(AT_STATX_DONT_SYNC)` on a secret name of the inode | **Chosen for shrinking.** The call shows whether its LOOKUP was applied |
| Wait up to 100 ms for the kernel to apply a SETATTR reply, which it does unconditionally and however late (1460740) | Only a bound |
| The mount calls `removexattr`, which takes the inode lock | **Chosen.** It also proves that no write has read an older size, which ended needless `ESTALE` errors of untraceable callers after five kinds of call |

Four mistakes, each found by a test:

- Each notification makes the kernel ignore pending replies, so another node's `chmod` had no effect on a growing
  file. Changed permissions now go through the same repeated lookup.
- The lookup that lowers a size waits for locked pages, and the READ of those pages waited for the next lookup.
  That one was blocked, first by the unfinished name and then by the root's lookup mutex, because libfuse 3.14 does not pass
  `FUSE_PARALLEL_DIROPS` on. 4 of 60 runs failed and another hung. Names now vary, and the flag is set.
- After lowering, `truncate_pagecache` zeroes the rest of the last page, possibly after that page has been read again with
  newer bytes. 1 of 250 runs returned those zeros, and 1 of 10 with a profile aimed at it. The size now grows only once the lookup has returned.
- The lookup needs the root directory's lock, which a `mkdir` or `rename` there holds while it waits for a manager. `fstat` then
  failed with `ESTALE` after 2.6 s, once in a campaign of 30 faults. Ignoring the failure would leave a size at which an invisible
  `RWF_APPEND` writes, so the call now waits. `lseek` cannot, because an `unlink` may hold that lock and wait for the file's.

## Replies that zero pages

Once, on an overloaded machine, the differential test's `splice` returned zeros from the start of the last appended record to the end
of its page. A follower that splices beside a `utime` loop on its node and appends on another then failed within 15 appends, in 6 of 6 runs.

| Step | Evidence | The follower then failed in |
|---|---|---|
| Guess: a late SETATTR reply lowers a raised size, and `truncate_pagecache` zeroes the page in the pipe. The size now stays at that of a pending reply | Real: 8 of 9 runs in which a real-time process keeps the caller from its CPU | 10 of 10 |
| Guess: `filemap_splice_read` takes a page and only then reads the size, so a preempted splice returns the zeros after the old end. The mount waited, through `/proc`, until recent readers had run | None in 6,000 appends with three polling followers on four overloaded cores. The wait made appends up to 3.2 times slower and cannot cover threads that sent no READ, so the next commit removed it | 20 of 20 |
| A trace of `/dev/fuse` showed zeros in a page that had been read whole. `fuse_do_setattr` and `fuse_file_fallocate` of 7.3 call `truncate_pagecache_range` from the old size to the new one, as if that were a new hole. A notification now raises the size before those replies | The cause | 0 of 48 |

Replies to GETATTR and LOOKUP zero the last page too. If they would change the size, a notification now makes the kernel ignore them.
Two more faults appeared on the way:

- An `O_APPEND` write at an outdated, larger size raises the cached size beyond the end. If a READ had cached the last page
  meanwhile, splices returned its zeros. Such a READ now waits until the kernel has applied the write.
- A barrier raised the size and then asked whether a SETATTR was pending. If another thread ended that in between, nobody raised the size again.

## Pages

| Option | Result |
|---|---|
| Fail a splice's READ with `EINVAL` | Breaks programs that work today, and needs a traceable caller |
| No read-ahead, and drop pages after each READ | Not built. `page_cache_sync_ra` then reads one page per request. No request marks the end of a splice, so a lease is needed anyway |
| Keep pages under read leases that cover holes, and drop them on revoke | **Chosen.** Exact without any barrier, and makes mappings coherent too |

An invalidation waits for locked pages, whose READ may wait for the write that caused the revoke. So it leaves
out the pages of pending READ requests, and starts again on another thread when a new one arrives.

## Requests that cannot be told apart

An unproven write at a possible cached size commits only into a hole, and an unproven truncate to one changes nothing.
Otherwise they fail with `ESTALE`, and the retry is right under both readings. An unproven truncate was at first allowed to
extend the file. The differential test showed the kernel's rollback undoing another node's truncate that way.

If one piece of an asynchronous write fails, the kernel counts none. A later piece that succeeded had removed the true
cached size from the possible ones, so the rollback passed as an `ftruncate` and erased 2 of 16 records. Such pieces now
raise the size by notification. Earlier pieces had the same effect in 7 of 372 runs, because the next piece was taken as
proof that the kernel had applied their end.

With those rules, and with each inode's writes run in the order of `/dev/fuse`, `FUSE_ASYNC_DIO` is safe again. Without the
flag, a short io_uring read on 7.3 had also returned its bytes repeatedly: 6,291,456 bytes from a file of 98,063.

## What remains

[docs/mount.md](../../docs/mount.md#sizes-and-pages) gives the bounds.

| Case | Kernel code |
|---|---|
| An asynchronous read ends at an old size | `fuse_direct_IO` returns 0 on `offset >= i_size`, before any request |
| So do `sendfile` and `splice` | `filemap_splice_read` stops on `*ppos >= i_size_read(...)` |
| So does `copy_file_range` | `generic_copy_file_checks` shortens the length to `i_size_read(inode_in)` |
| A mapping gets SIGBUS there | `filemap_fault`, on `index >= max_idx` |
| An invisible `RWF_APPEND` fills a hole | `generic_write_checks` sets the offset, and `fuse_write_flags` sends only `f_flags` and the sync flags. Refusing it too failed 14 of 600 untraceable survey records |
| `syncfs` returns at once | `fuse_sync_fs` returns 0 on `!fc->sync_fs`. Only virtiofs, newer fuseblk and `FUSE_HAS_SYNCFS` set that. The last is requested, but no kernel that offers it has been run |
| A stopped mount's pages stay readable | `filemap_get_pages` finds them without a request |
| A splice that is preempted while the size rises may have zeros beyond the old size. Not observed | `filemap_splice_read` calls `i_size_read` after `filemap_get_pages` |
| A splice that overlaps the arrival of another node's truncate has zeros beyond the new size | `truncate_inode_partial_folio` zeroes a page that is already in the pipe, as on a local file system |

fuseblk is not the default: it needs root and a loop device, changes the mount's type and source, and makes every
`sync` on the machine wait for the cluster.

## Cost

The refresh sends one request per server for each file that is open for reading, every 1.1 s, and at most 10 per second.
By calculation, 440 mounts with the survey open cause 400 requests per second at each server, and never more than 4,400.
A file that is open only for writing causes none.

0270fed and 35ba9f9 alternately, 6 servers on tmpfs, 32 vCPUs. In the last two of five pairs the host took the CPUs away
for 40 to 586 s per run: the survey saved 1.17 and 0.29 GB/s before, and 0.44 and 0.19 after. The first three pairs:

| | Before | After |
|---|---|---|
| Survey through 16 + 2 mounts, GB/s | 1.02, 1.15, 1.24 | 1.11, 1.19, 1.18 |
| Random 48 KiB reads per second, libaio, depth 16 | 2,818, 3,301, 3,252 | 13,416, 13,744, 13,674 |
| The same, io_uring | 3,043, 3,040, 3,167 | 14,316, 14,651, 14,772 |
| `cp` within a mount, MiB/s | 329, 373, 373 | 722, 816, 717 |
| `sendfile`, MiB/s | 899, 847, 957 | 351, 382, 377 |
| First pass over a mapping, MiB/s | 812, 1,086, 1,162 | 389, 423, 436 |
| Extending 47,008-byte writes per second | 8,077, 8,730, 8,965 | 7,982, 7,609, 7,625 |
| The same, untraceable | 9,577, 9,656, 10,209 | 5,482, 5,922, 5,816 |
| `O_APPEND` writes per second | 810, 880, 876 | 605, 694, 619 |
| Lock and unlock pairs per second | 2,152, 2,273, 2,450 | 1,001, 1,020, 1,101 |

Each READ of 128 KiB now waits for a lease, and each lock for a size query. Leasing ahead of a sequential reader has not
been tried. With a hole check for every write, untraceable writes had fallen to a fifth. One listing now covers the leased rest of a chunk.

## The differential test

On 0270fed, with seeds 1 to 3 and both kinds of caller, `page_cache` found stale splices in 6 of 6 runs,
`locked_append` lost records in 6 of 6, `copy_beside_writer` found short copies in 6 of 6, and `truncation` lost
concurrent appends in 3 of 6 and failed earlier in the rest.

## Details of the design

These describe commit cb35149c.

### Names and attributes

The kernel caches no entries or attributes, because it would keep using them while the mount is stopped. The client answers each LOOKUP and
GETATTR from its [inode leases](revocable-inode-leases.md#inode-leases). The mount removes set-ID bits itself (`FUSE_HANDLE_KILLPRIV`), in one change
at the manager, because the kernel would write back the whole mode.

No inode can have `security.capability`, so the kernel's query of it is answered without the client. The reply to LINK sets the kernel's
size, and is handled as that to a SETATTR. The LOOKUP of a file with hard links first raises that size, so that the kernel applies the reply's count of links.

When a directory's name loses its lease, a thread takes a new one. If the name has changed, it looks up the new path through the mount point,
which moves the dentry, or the old path of a removed directory, which drops it. `getcwd` depends on that.

### Races with other nodes' names

A call by path gets `ESTALE` if another node deletes the file after the lookup, and the kernel repeats it only once. So for 5 s
after any `ESTALE`, lookups keep their files open for 5 s. If another node creates the file between the lookup and the CREATE of an
`open`, the mount checks the permissions and applies `O_TRUNC` itself. It leaves refusals and special files to the kernel's retry.

The kernel resolves `..` from its dentries, after a permission check that sends GETATTR. If the directory has a new
parent, the mount first looks up its new path through the mount point, which moves the dentry. It does the same at a thread's next
request after a LOOKUP has found a moved directory, because the kernel repeats the call if it cannot take the locks for the move.
It keeps trying while another request holds those locks, and for 2 s otherwise, as the caller may hold them itself.

If both lookups of a rename find one inode, the second fails with `ESTALE`, unless the first name is still a link to it. The kernel would otherwise return 0 without a request.
A rename also fails with `ESTALE` if the directory that it would replace has moved. For the retry, the mount delays its release of the
destination's lease by up to 2 s.

### Sizes and pages

The kernel keeps a size for each file. The mount makes it current before it answers an `open`, a `stat`, a lock or an `lseek` that
depends on it, and refreshes it periodically. While an accepted loss may include the end of the file, that size is 2^62,
so that every splice sends a request and gets `EIO`.

Mappings use the kernel's page cache, and on some kernels `sendfile` and `splice` do too. The mount holds
a read lease on every cached page, holes included, and drops the page before another node's write to it
returns. A file's pages are all dropped after every 16,384 requests for them, which cover up to 2 GiB.
Each `read` of a sealed file's cached pages makes one call to the mount process, and none to a server, so that it notices a lifted seal.

When a reply changes its size, the kernel zeroes cached bytes beyond the old and the new size, also in pages that are in a pipe.
So the mount raises the size by a notification before it replies, and only once the kernel has applied every reply with a smaller one.
It first drops the pages from the old size on. `stat` reports only a size that the kernel already has.

The reply to an append can raise the kernel's size beyond the end of the file, if another node has truncated it. So the mount first queries
and lowers the size, and a page read that meets the end waits for the inode lock. It does not while a WRITE is unanswered, whose reply
drops that page. The appender may in turn wait for a page of a read-ahead. That request fails after 100 ms, and the kernel then reads each
page by itself. A single page in the range of the write is answered once the appender has been uninterruptible for 100 ms. Otherwise the wait
ends after the appender has slept for 2 s, and never while it only lacks a CPU.

The kernel ignores sizes during a SETATTR, whose handler may wait for the page of a short read. If the reply would only lower the size, that
read's handler sends it. If the kernel itself waits for the page with an outdated size, the read fails with `ESTALE` after 300 ms.

To lower a size or apply another node's `chmod`, the mount process makes system calls on its own mount
point. If the mount has been moved or lazily unmounted, that change can wait until an `fstat` meets no
other call on the file. The calls use a secret directory, which the mount keeps in the kernel's cache so that they need no lock of the root.
If the kernel evicts it while a change of the root is blocked, `lseek` and page reads that must lower the size fail with `ESTALE`
after 2 s, and the other calls wait.

The kernel ignores the reply to such a call if it overlaps a write, truncate or `fallocate` of the file. After three ignored replies the mount
repeats the call under the inode lock. Callers wait for that without limit, except page reads, which fail with `ESTALE` after 10 s.
