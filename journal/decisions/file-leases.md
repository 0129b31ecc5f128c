# The page cache under a file lease

## Problem

Each `read` on a mount is a FUSE request of about 40 µs, so reads of 4 KiB ran at a tenth to a quarter of the library's rate. The kernel also refuses
shared mappings of a `direct_io` descriptor, so `numpy.load(mmap_mode="r")` needed a sealed file.

## Design

With `-o page_cache`, a read-only `open` asks every group for a read lease on all offsets. The requests are speculative, so they revoke nothing.
If all are granted whole, the descriptor uses the page cache. Otherwise the mount tries again after 50 ms, because a writer's RELEASE follows its
`close`, and then uses `direct_io`. Writable descriptors always do, so no page is dirty.

- The file lease only answers the page leases that [mappings already use](kernel-caches.md), so fills and invalidations keep their rules.
- The kernel sends GETATTR before a cached `read` unless its attributes are valid. They are for 250 ms, and only if the renewals and the inode lease last
  twice as long. The loss of either lease sends a notification before its release, after which the kernel also ignores a pending reply.
  A timer's signal [clears the timeout](../bugs/mount/late-reply-validates-old-pages.md) of a reply that the mount sends too late.
  Without an inode lease, as while no manager is in contact, each `read` costs a size query.
- The first revoke ends the whole lease. The descriptor then leases single pages, and asks for the file lease again once the file has not changed for 100 ms.
- Without the lease, a cached `read` ends at the kernel's size, which omits the unsaved writes of four or more writers (L16). So a read beyond the size
  first lists that range coherently. Descriptors from before a lifted seal had the same gap.

| Rejected | Reason |
|---|---|
| The inode lease of level `DATA` | The manager cannot tell readers from writers, so only the first node would get it |
| `FUSE_DIRECT_IO_ALLOW_MMAP` | It applies to the whole connection, and lets writable mappings succeed |
| A read-ahead of 1 MiB | No gain in the runs below |

## Measurements

MB/s, medians of three alternating runs. Release build, six servers on tmpfs and the client on four cores, at a load of 60 to 160 on 32 cores.

| | Library | Mount | With `page_cache` |
|---|---|---|---|
| Reads of 4 KiB | 355 | 96 | 466 |
| Reads of 10 KiB | 500 | 331 | 601 |
| tar of a large file | | 159 | 617 |
| Reads of 1 MiB | 641 | 1,114 | 778 |
| Strided reads of 240 bytes | 11.5 | 4.3 | **2.3** |
| Strided reads of 47,008 bytes | 287 | 448 | **214** |
| 4 KiB, after one write by another node | | 137 | 294 |
| 4 KiB, while a writer that came later writes every 5 ms | | 79 | **1.3** |

No read was stale after 150 overwrites, extensions and truncates beside two other readers. The write that revoked waited 2.8 ms in the median and 12 ms at most.
Beside a stopped reader it waited 10 s, and that reader's next `read` waited for its mount and returned the new bytes.

## Why it is not the default

The kernel rounds strided reads to pages, which hides their stride from read-ahead. And an open descriptor cannot return to `direct_io`: beside a later
writer each read costs a size query, and its pages revoke that writer's leases. A survey's followers must not do that (P10).
