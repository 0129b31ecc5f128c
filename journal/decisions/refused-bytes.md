# Refused bytes stay in the cache

**Problem.** A flush that both paths refused for lack of space dropped its bytes. fsync reported that (P7), but a record
cannot be shot again, and space often returns seconds later. This was found by reading the code.

| Option | Why not |
|---|---|
| Block every call until there is space | `cp` would never fail. `rm` on that node would hang too, because a namespace change saves all files first. |
| Return the bytes to the dirty layer | Needs a merge with newer writes, and new rules for the waiters of the failed flush |
| Let contested bytes use the disks' reserve | 400 caches of 64 MiB exceed it, and compaction needs it |
| Keep the flush in flight and repeat it (chosen) | Leases, rewrites and callbacks already treat a flush in flight correctly |

Only the last was built. Calls that must not hang race the flush against a timeout of 2 s, and fail with an `ENOSPC` that is
not permanent.

## Deadlocks that the simple version has

- Refused flushes filled the window of their primary, so other files' flushes were never sent, and never refused. They now
  leave the window.
- A truncate revokes every lease, and so waits for the bytes whose space it would free. The first design dropped all refused
  bytes after 10 s, which loses records to a mere extension. Callbacks now name the range that the truncate removes, and
  only flushes that lie wholly in it are dropped.
- Unsaved bytes keep a file in use, and a file in use outlives its deletion. At first the client polled the link count of a
  file that was closed with `ENOSPC`, and dropped its bytes at 0. That was a wrong answer: another node that had the file open,
  or restored it from the trash, read a hole (2 of 194,600 seeds). Now the client only tells the manager that it has no handle.
  The manager deletes the file as if that session had closed it, and the next flush fails with `ESTALE`.

A flush that lies only partly in that range [is cropped](../bugs/space/truncate-inside-refused-bytes.md).

## Checks

The simulator and the fault checker used to excuse any lost write after `ENOSPC`. Both excuses are gone. With rule C7 disabled,
7 of the first 10 seeds with full disks fail. With it, 80 of 80 pass.
