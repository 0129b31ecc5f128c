# Appends through a mount

Read: `fs/fuse` and `fs/read_write.c` of Linux 6.12.124, and a later `fs/fuse/file.c`. Run on Linux 7.3.

## Three faults, all reproduced

Before the change, 23 of the 33 cases in `tests/cluster/test_mount_appends.py` failed.

1. `RWF_APPEND` overwrote another node's saved bytes. `generic_write_checks` sets the offset to the cached
   size, and `fuse_write_flags` sends only the descriptor's flags and the two sync flags.
2. Appends of two nodes interleaved. `fuse_direct_io` sends a request for every 256 pages or segments and
   marks none as the last. The documented limit of 1 MiB was wrong: a `writev` of 47,008 bytes in 1,000
   segments interleaved too.
3. Not known before: **a failed asynchronous write truncated the file.** If an AIO or io_uring write beyond
   the cached size fails, `fuse_direct_IO` calls `fuse_do_truncate` with that size. A write at a bad address
   erased everything that other nodes had saved beyond it. The request equals that of `ftruncate`.

## What the daemon can know or control

| Option | Verdict |
|---|---|
| Refresh the size before each write | The direct path sends nothing before WRITE. A notification only marks attributes as invalid, and the write ignores that |
| Treat or refuse every write at the cached size | Changes `pwrite`: every sequential write arrives there, and so does a header that all nodes write to a new file. It also costs a round trip each |
| Give the kernel a size above 2^62, so that appends stand out | `lseek(SEEK_END)` and the position after an append use the same size, so they would be wrong or leave a window |
| Change the size, then have the write restarted | A reply cannot carry `ERESTARTSYS`, so the program would see an error |
| Larger requests | Bounded by `fs.fuse.max_pages_limit` and by libfuse's buffer. It would only move the limit |
| Read `/proc/TID/syscall` of the waiting thread | **Chosen.** Exact, with the flags and the length |

Only a write at a possible cached size is inspected, so the strided survey pays nothing. The kernel drops
attribute replies that race with writes, so the daemon tracks bounds of the size, not one value.

**No sound way remains for io_uring**, or for a thread that the daemon may not trace. The submission entry
has been consumed, and the request has no field for the flag. With `saved` written by another node,
`+` at offset 0 gave `+aved` with and without `RWF_APPEND`. One is right and one is wrong, and any rule
that protects the append breaks the plain write. The kernel would have to pass `IOCB_APPEND` on.

The truncate is refused if the thread is in `io_submit` or io_uring, or, if it is not visible, if its last
write has failed. A bad address fails before any request is sent, so from an invisible thread it still truncates.

## Cost

`FUSE_CAP_ASYNC_DIO` had to go on writable mounts. With it, the pieces of one append reach the workers in
any order, and a plain write can be handled while its thread is already in a later `pwritev2`. Keeping
it would have needed guesses about both. It is one flag for reads and writes, so asynchronous reads lose
their queue depth, unless the mount is read-only.

fio, operations per second, 0.7 s each, old and new alternately:

| | Old | New |
|---|---|---|
| Sequential `pwrite`, 4 KiB, each inspected | 9,674, 8,083, 8,263 | 8,239, 8,451, 9,339 |
| The same, 47,008 bytes | 7,047, 6,069, 6,502 | 6,852, 6,992, 7,638 |
| Random 48 KiB reads, libaio, depth 16 | 14,382, 13,714, 15,546 | 2,203, 2,227, 2,521 |
| The same, io_uring | 13,913, 13,521, 17,375 | 2,086, 2,215, 2,450 |

## Details of the design

These describe commit cb35149c.

### Locks and append

The client records a lock when it is granted. A report treats an unanswered unlock or downgrade as
done, because the old primary may have granted those bytes since. The dirty bytes of all files are saved
before either is sent. Closing a handle does not unlock.

A shared request for bytes that the owner does not hold can fail, so it carries `keeps_exclusive` and
downgrades nothing. After its grant the client sends it again as a downgrade, if the range has exclusive
locks of the owner. A downgrade that has been sent cannot be cancelled.

An application's lock returns only after its [inode is confirmed](revocable-inode-leases.md#inode-leases). Without valid leases, a blocking
request first waits for a manager, because that wait can still be cancelled. If a mount's caller is killed, its grant is reported
unconfirmed, because the file's later changes wait for that request.

An append takes the internal append lock, queries the size, [obtains its space](space-ledger.md#grants), writes, saves and unlocks. If the lease
grant shows that the file was truncated since the size query, it queries again before it writes.
Until its bytes are saved, or it fails for lack of space, the node's size queries and its reads and writes of them wait.
A handle that has a loss refuses an append before it writes. A loss during the append fails it only if its own bytes are affected.
The mount holds the lock across the pieces of a large append. Each later piece asks the primary of the previous one whether a
truncation has cut that.

### Appends

The kernel splits a write after 256 pages or segments, and tells FUSE neither the length of the call nor
its `RWF_APPEND` flag. The mount reads both from `/proc/TID/syscall` of the waiting thread, and holds the
file's append lock from the first piece to the last. A truncate takes no lock. Instead each later piece checks that the last
byte of the previous one still exists. If not, the call is ordered before the truncate, and its remaining pieces are discarded.
A later piece writes only the holes in its range, because other bytes there are from later writes. A write that may be an append at an
outdated size takes the lock in shared mode, unless it follows this mount's previous one.
A piece is also the last if it ends at the caller's `RLIMIT_FSIZE`, or if the next byte of the buffer is unreadable.
The mount waits 3 s for the next piece. A pause of its own process counts for at most 200 ms of that.

If the call is not visible there, the mount keeps the lock for up to 3 s after a piece of 1 MiB, in case another follows.
That piece may be a new call, so after a truncate it fails with `ESTALE` instead of being discarded.
`RWF_APPEND` then looks like a write at the size that the node saw last. An `ftruncate` to that size looks like the truncate
with which the kernel undoes a failed write. Both fail with `ESTALE` where they would destroy another node's bytes.

For io_uring the mount reads the caller's submission entries, which stay until their slots are reused. If one has `RWF_APPEND` for the file,
the write's offset must be the current size.
