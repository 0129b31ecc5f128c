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
