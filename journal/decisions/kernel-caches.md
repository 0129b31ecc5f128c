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
