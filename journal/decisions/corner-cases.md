# Corner cases that the manual leaves out

The user guide had grown to 26,600 words, and most of the growth was the exact behaviour of rare cases. It now keeps what a user must decide or do, every promise and every known loss.
The rules below still held at cb35149c. They are kept for whoever changes that code.

## Outages and absent clients

| A larger fault | Result |
|---|---|
| Two servers are lost at once, with groups of three | Groups that were on both stall until a second copy is complete. The copy starts at once. |
| Two servers of a group of four are lost, and a third restarts before the group has continued without them | The group waits for [`seamfs accept-loss`](../../docs/troubleshooting.md), which loses nothing. It continues by itself if old copies of the two disks are present and both other members are up to date. |
| A group is down to two servers, both restart, and one of them is then lost, empty or corrupt; or its only server restarts | The group waits for [`seamfs accept-loss`](../../docs/troubleshooting.md), which loses nothing in these cases. |
| Three or more servers are lost at once, in several failure domains, such as two racks | Data can be lost, [at any parity](../../docs/internals/stripes.md). Its reads wait or fail with `EIO`. A group of four that has lost its primary and two others reports a possible loss, because the last member may have lagged. |

A client that returns before its session ends saves its writes. It loses only the unsaved bytes that another node has
overwritten or truncated meanwhile, and fsync fails only then. Its return needs a running manager. Once it has lost its leases, it
counts as absent until it has [reclaimed](../../docs/internals/README.md) them, and until then readers get the saved bytes. If a file's group changed its leader during the
absence, any new lock on a file counts as conflicting with its locks on that file. Appends take such a lock. `F_GETLK` on a file that it has
open then waits until it returns or its locks end, and fails with `ENOLCK` if it has reached a manager but not that leader for 20 s.

The two times are [settings](../../docs/configuration.md). They do not run while the managers are absent or cut off from most servers.

A client that cannot reach a server or the leading manager goes through another node after 5 to 10 s, and `seamfs status` names the link.
A client that a manager hears keeps its session, unless it has reached no server for 5 s more than `session_timeout_s` and another
node has waited 13 s for its lock. If it reaches no server, it counts as absent once another node has waited 13 s for it. If it reaches only
servers that cannot forward to the one that it needs, calls on its open files wait until a link returns or its session is evicted. A slow link is no absence.
Without managers, reads of its unsaved bytes wait while a server that shares a group with their leader hears it.

## Mount

Such a line mounts within 3 s also while the cluster still boots, and calls wait for it. So no program writes to the
directory underneath. If the managers refuse the certificate in that time, the mount fails. If they do so later, its calls fail.

On SIGTERM, SIGINT or SIGHUP the process saves the open files, for at most 30 s, and unmounts. After a
crash, unmount with `fusermount3 -uz` and mount again. A child process, `fuse-watchdog`, ends the calls that are in progress. For
another user than root it needs `/sys/fs/fuse/connections`.

[pjdfstest](https://github.com/pjd/pjdfstest) at 85a8aea, run by root with `prove -r` and `fs="EXT4"` in its `conf`, gives the same result on a mount as on ext4 for
each of its 8,827 assertions. The suite itself expects 28 of them to fail on Linux.

| Call | Behaviour |
|---|---|
| Linux AIO, io_uring | Up to 4,096 requests are in flight. Reads run concurrently, and the writes to one file in order |
| `copy_file_range` | Within one mount, copies in the mount process, and is saved on return |
| `mtime`, `ctime` | Advance with writes. A write counts at its save instead if its node was [absent](../../docs/guarantees.md) in between, or has a clock that is over 1 s off. `utimens` supersedes earlier writes. `atime` changes only through `utimens` |
| `fallocate` | [Reserves space](../../docs/capacity.md), or fails with `ENOSPC`. Mode 0 also extends the file, safely beside writers. `FALLOC_FL_KEEP_SIZE` does not |
| `unlink`, `rename` | Atomic, and durable on return. An open file stays usable on every node. It enters the [trash](../../docs/protection.md). A removed directory or symbolic link keeps its attributes, with `st_nlink` 0 |
| `link` | Up to 1,000 names for a file, of 32 KiB together, then `EMLINK`. Each lookup of such a file asks the manager |
| `setxattr` | `user.`, `trusted.` and `security.` names of up to 255 bytes. A file has up to 256, with 8,192 bytes of names and values together, then `ENOSPC`, or `E2BIG` if one is larger. Other nodes see them at once |
| `chmod`, `chown` | Other nodes see them [at once](../../docs/guarantees.md). Set-ID bits are cleared when a user other than root opens the file for writing, or changes its content. Without managers, one such write waits 5 s, and the bits are cleared when they return |

`flock` and `F_OFD_*` locks are released shortly after the last `close` returns, because the kernel
reports that event asynchronously. A nonblocking `flock` therefore tries again after 50 ms before it fails.
A late release never affects a lock that was taken through a newer descriptor.
A lock waits while no manager is in contact, so `st_nlink` after it shows whether the previous holder has deleted the file.
So does a nonblocking one, unless it is refused. Once the servers have granted a lock, only a signal that kills the process ends that wait.
A lock that starts at or beyond the maximum file size of 2^62 bytes fails with `EINVAL`.
Up to 4,096 calls on one mount can wait for locks. A further call that would wait fails with `ENOLCK`.

Calls wait without limit while the cluster is unavailable. A signal that kills the process ends its call
within a second. The call may still take effect, before this node's later changes to that file or
directory and before the node releases a lock that it held when the call began. Other signals interrupt only lock waits. A write that waits in the kernel behind another
process's blocked call on the same file ends only after that call. If the session expires, open files
fail with `EIO` until they are closed, and new opens work.

### Names that other nodes change

The kernel answers `getcwd` from its own cache. The mount updates that shortly after another node's `rename` or `rmdir`, for the 16,384
directories that it has used last. Until then, and while the mount is stopped or has no manager, `getcwd` returns the old path.
The update is a lookup through the mount point, so an `umount` at that moment fails with `EBUSY`. Repeat it.

The kernel repeats a call only once after `ESTALE`. So `open` with `O_CREAT` can fail with it if, twice within the call, another node
creates the name as a symbolic link, as a file that the caller may not open, or by renaming a file that this node has used. Repeat the call.

If two nodes make the same `rename` at once, both can return 0 where the caller is outside its mount's PID namespace. The file is renamed
once. To claim a job from there, rename it to a name of your own.

- A splice that is under way when the node learns of a truncate can have zeros in the rest of the new last page, as on a local
  file system. So can a splice of the old last page that the kernel preempts while the node learns of growth: it reads the size
  after it has taken the page, and sends no request in between.
- If another node shrinks the file during this node's `truncate`, `chmod`, `chown` or `utimens`, a read of its new last page can
  fail with `ESTALE`, or `SIGBUS` in a mapping. The kernel lets that call and the read wait for each other.
- While an [accepted loss](../../docs/troubleshooting.md) may include the end of a file, these calls fail with `EIO` beyond
  the surviving bytes. `SEEK_END` fails too, until a truncate.

### Appends

Open the file with `O_APPEND`. Each `write` is then atomic across nodes. If a thread pauses for 3 s in the middle of a write above
1 MiB, the call returns a short count. A truncate does not wait for such a write. If it removes any byte that the write has added,
it also removes the rest, and the write returns its full count. Another node's positioned write into its range
counts as later, and replaces those bytes.

`RWF_APPEND` works equally if the mount can [inspect the system call](../../docs/internals/README.md). It cannot for io_uring, 32-bit
programs, threads outside its PID namespace, and threads that it may not trace. A mount by root may trace all. Another user's may
trace that user's, unless `kernel.yama.ptrace_scope` is above 0. For a call that it cannot inspect:

| Call | Behaviour |
|---|---|
| Write with `O_APPEND` | Atomic for one buffer of any length. If another node's truncate cuts it, it returns a short count. A write within 3 s of one of about 1 MiB or more can fail with `ESTALE` after such a truncate. Repeat the call |
| `RWF_APPEND`, or a write at the size that this node saw last | Fails with `ESTALE` if another node has written there. Repeat the call. An asynchronous write above 1 MiB that fails may leave a part in the file |
| `RWF_APPEND` through io_uring, if the mount may trace the thread, from Linux 6.10 | Fails with `ESTALE` unless the size that this node saw last is current. Repeat the call. So does a write at that size while the ring has such an entry for the file. If the program has already reused all those entries, the next rows apply |
| Any other `RWF_APPEND` after another node has extended the file with a hole | Writes into the hole instead of at the end, until this node's [size is current](../../docs/mount.md). The hole's owner can overwrite it |
| The same after another node has truncated the file | Writes at the old size and leaves a hole before it, for the same time |
| `ftruncate` to the size that this node saw last | Fails with `ESTALE` if another node has changed the size. Repeat the call. In a file with an accepted loss it fails with `EIO`. Truncate by path |

The kernel gives FUSE the same request for `RWF_APPEND` as for a positioned write, so no mount can do better.

### syncfs

`syncfs` and `sync` save all of the node's writes on a mount by root, from Linux 6.18. Such a mount has the type `fuseblk.seamfs`
and occupies a loop device, which it never reads or writes. Its `umount` waits while the mount process is stopped, unless it has `-f`.
`sync` waits while the mount has unsaved writes and the cluster is unavailable.

The kernel does not pass these calls to a mount by another user, or on an older kernel. Until FUSE protocol 7.47, which is newer than
Linux 7.3, that also holds without a loop device, as in many containers, and with `-o allow_root` or `auto_unmount`.
Both calls then return without waiting, and write-back starts within 160 ms. Use `fsync`, or `-o sync`.

## C API

- Calls are thread-safe, except on one directory, and are no cancellation points for `pthread_cancel`. A file, directory or client must not be in use when it is closed.

- `exit`, or a return from `main`, saves the writes of the remaining clients. They stay usable for exit handlers, static
  destructors and the final flush of stdio streams (`fopencookie`), and are then disconnected, which releases their locks. Each step
  waits for at most 30 s. A loss is reported on stderr, and the exit status is kept. `_exit`, `exec` and fatal signals save nothing.
  A program that loads the library with `dlopen` must itself flush the streams that it opened before. If it has already used OpenSSL by then, it must
  flush all streams, and its clients are disconnected before the exit handlers that it registered before the `dlopen`.

| Call | Behaviour |
|---|---|
| `connect` | Fails after 1 s if every manager refuses the connection or the certificate, and otherwise after the connect timeout (10 s). Options override the [cluster file](../../docs/configuration.md) |
| `pwrite` | Returns when all bytes are cached. From then on every node reads them, while this one is [in contact](../../docs/guarantees.md). Each 4 MiB enters the cache separately, so a failed larger write may have been applied in part |
| `fstat`, `stat`, `lstat` | The size covers all saved writes, this client's unsaved ones, and everybody's while at most three nodes write the file. `st_blocks` counts the saved bytes without holes, and is at least 1 unless the file is empty |
| `seek_data`, `seek_hole` | Byte-exact. `seek_hole` takes time in proportion to the extents that it passes |

The timeout of `pread_wait` limits the wait for writers, so 0 tests whether a range is saved. A transfer of saved bytes may
continue for 30 s beyond it. If the servers do not answer, the call fails 1 s after the timeout, plus 1 s for each
MiB that the client waits for, and at most 5 s.

A batch runs in rounds of at most 24 MiB and 4,096 reads, which bounds the memory for replies. The
rounds share the timeout, except that each gets at least 1 s, or the whole timeout if that is less.

## Python

`Client(cluster_file, *, cache_bytes=None, node_name=None, connect_timeout=None)` is thread-safe. A
process that `multiprocessing` forks must create its own. An `open` that overlaps `close()` raises
`ValueError`, or returns a file that `close()` closes. A signal handler may call `close()`; the call that it has
interrupted then completes or raises `ValueError`. If that is a call of an `io` buffer, which is not reentrant, `close()` raises
`RuntimeError` and leaves the files to the next `close()` or the exit.

Mode `a` starts at the end of the file, and every write appends. If Ctrl-C or another signal handler's exception
ends the flush of an `io` buffer whose bytes are already appended, its retry does not append them again.

`follow` reads up to 8 MiB ahead, and holds saved records back for at most 0.1 s while it waits for the
rest of a batch. A missing record stops it until that record arrives or `timeout` passes. To pass over the
records of a dead writer, use `gather_saved`, or follow each writer with `start` and `step`.

Without `stop`, `follow` ends at the end of a [sealed](../../docs/protection.md) file, within about 2 s of the seal. If a sealed file lacks a
record before its end or before `stop`, `follow` raises `TimeoutError` at that time, whatever `timeout` is.

- Writing a file creates its parents, and changes it in place, so a concurrent reader can see a part. There are no transactions.
- A file that is opened with `rb` ends at the size that it had then. It can be pickled, as can the file system.
- `mv` of one path to a new name is atomic. `rm` uses the trash, and has no `maxdepth`. Recursion enters no symbolic link below its start.

`Client.close()` flushes and closes each `io.BufferedWriter`, `io.BufferedRandom` and `io.TextIOWrapper` around an open
file. If there may be one, it searches the heap and calls `gc.unfreeze()`. Close other wrappers, such as a `gzip.GzipFile`, yourself.

Other threads' writes to these wrappers are saved or raise `ValueError`, and a wrapper is saved before a thread sees it as `closed`.
A call of an `io.TextIOWrapper` that overlaps `close()` is saved by that thread's next call, the next `close()` or the exit. The client
therefore keeps its session until each other thread that has used such a wrapper has called it again, or has ended before one of those.

At interpreter exit, the open files and their wrappers are saved. They stay open for later exit handlers, whose writes are saved too.
Only a subclass of a wrapper with its own `close()` is closed at once. After the last handler, the other wrappers are closed with their files, and
raise `ValueError` in a finalizer or a daemon thread. A file without a wrapper stays usable, and its writes are saved.
Like any call, these saves wait without limit for an unavailable cluster.

A `multiprocessing` worker closes its clients after
its finalizers and non-daemon threads have ended. `Pool.terminate()`, which the end of a `with Pool()` block calls, kills the workers,
so call `Pool.close()` and `Pool.join()` before it.

## Space

When a file's bytes have been refused for 2 s, or none has been saved for 42 s while space is being reclaimed:

| Call | Result |
|---|---|
| `write`, `fsync` and `close` of that file on that node; any write that needs the cache memory, unless its file has a reservation | `ENOSPC`. An `fsync` that later succeeds has saved every byte. |
| An append | `ENOSPC`, and none of its bytes is saved, so it can be repeated. A mount appends in pieces of 1 MiB, and may return a short count instead. |
| Deleting, renaming and unlocking | Proceed without waiting for those bytes |
| `stat` on another node | Returns the size without those bytes |
| Another node's read or write of those bytes; the writer's read of a hole below them; listing their extents; setting the file's times; sealing it | Waits for space |
| A truncate | Drops those that it cuts off, and does not wait for the others. If another node made it, handles that are still open may then fail with `ENOSPC` for good. |
| Deleting the file | Drops them with the saved bytes, once the file has left the trash and no node has it open |

An append that has begun to save its bytes has the space for all of them. Its rest waits for space only if a disk loses that space:
because its server restarts and other writers take it first, or because another program fills its file system and the rest exceeds 32 MiB.

Refused bytes are lost if the client exits or is unmounted first, and may be lost while it is [absent](../../docs/guarantees.md).
The client remembers that loss, also if the file is closed. Every `fsync` of the file on that node, and every `close` of a writable
handle, then fails with `EIO`, and a handle that has failed keeps failing. Until the first such report,
`seamfs_disconnect_checked` fails too.

| Event on that node | Handles that are opened later |
|---|---|
| A process writes to the file after its own report | Work in that process, if the mount can see its process ID |
| All lost bytes are truncated, or overwritten and synced, after the first report; or the file is truncated to 0 | Work in every process. One whose `fsync` or `close` had failed with `ENOSPC` first gets its report. If a mount knows no such process, and always in the library, a file that was emptied before the first report still fails the next `fsync` or `close` |
| The client restarts | Work in every process |

Until then other writes are still saved, although their `fsync` fails. An append overwrites no lost bytes, even at their offset.
A process that overwrites them before its own report still gets that report.

- The file has stored more new bytes than that, at any offsets, or as many and is closed everywhere. Overwrites do not count.
- The file is sealed, or is deleted and open on no other node.
- A truncate cuts off the range. That of `reserve` survives truncates, and so `O_TRUNC`.

Writers that call `fsync` more often than every 128 KiB store replicas at first, which take more than `statfs` counts. A reserved
file takes the difference from the space that is not reserved. Once that is gone, it writes its small batches as stripes too, with one
more round trip each.

| Limit | Effect |
|---|---|
| Rebuilds and drains may use reserved space, and so may other users of a disk's file system | `seamfs status` warns that the reservations exceed the free space. Each reserved file may then fall short by the missing amount. |
| A reserved file's batches have only a few KiB, or servers are down, so that it takes more space than full stripes do | It can get `ENOSPC` before its reservation is written, once no other space is left |
| The managers are down | What reserved files write meanwhile still counts as reserved, so other files get `ENOSPC` that much sooner. Many reserved files that each use only some of the disks can get `ENOSPC` once no other space is left, until the managers return. |

| Call | Fails with |
|---|---|
| A create, link, restore or reservation beyond a limit; creating a regular file once the bytes are used | `EDQUOT` |
| A write into a hole or beyond the end, once the bytes are used, unless the file has a reservation | `EDQUOT`, from `write`. Accepted bytes are saved, and overwrites continue |
| A rename or link into or out of the tree | `EXDEV`, so `mv` copies |
| Deleting the directory itself | `EBUSY` |

Names and reservations never exceed a quota. Bytes are measured twice a second, so they can exceed it by:

- What the writers write in about a second, or longer while thousands of files under quotas are open.
- Everything that open files get while the managers are absent or a group has no primary. Files that were refused stay refused.
- One file that is restored into the tree from a directory without a quota.

## Protections and the trash

- An empty file that no other process has open. Another node's `close` counts after about a second.
- An *auxiliary file*, by the process that created it. Its name is that of a main file in the same directory, followed by `.` or `-`. It ends
  in `.` or `-` and one of `journal`, `wal`, `shm` and `lock`, or is that of an SQLite super-journal. That process has the main file open, which is assumed
  if it exists and the name adds just `-journal`, `-wal` or `-shm`: `picks.db-journal` beside `picks.db`. Files such as `line.sgy.bak` or `line-2.sgy` stay protected.

With `--check`, sealing fails if the header or a record has a hole. `--record-size`, `--header-size` and `--records` are those of
[`seamfs holes`](../../docs/inspection.md). They default to the file's [layout](../../docs/surveys.md). A record count detects records that are missing at the end. Without it, sealing also fails if
the file grows during the check. The file then stays unsealed, but its writers may have got `EPERM`. If a concurrent truncate makes
a hole, the command fails and says that the file is sealed.

`restore` of a file returns the last file of that path. `restore` of a directory returns the deleted files that were in its tree together at one moment:

| Option | Moment |
|---|---|
| None | Just before the last series of deletions, such as an `rm -r`. A series ends at a pause of 10 s, or of 5 minutes within one process, and excludes files that were deleted before one of its files got its path. Without `--to`, it omits replaced files if there are deleted ones |
| `--time 2027-01-10T14:30:00Z` | Just before that time of RFC 3339. `trash list` shows the time of each deletion |

- The command prints the moment, and how many other files stay in the trash.
- Existing files are unchanged, and restored files have their last bytes. If one of the paths is in use, nothing is restored: use `--to`.
- A directory's restore omits [auxiliary files](../../docs/protection.md) that were deleted by a process that had their main file open for
  writing, because an old journal would undo a commit. Restore those by their own path.
- Missing directories get the owner, group and mode that they had at the deletion. A user who could not write to one gets it as their own, with
  mode 0700. For a file that version 0.3.0 deleted they get mode 0700 and belong to the deleting user or, if that was root, to the file's owner.
- Users see and restore the files that they deleted; root and admins all.

The trash counts as free space, except for files that a node has open. Its oldest other files are purged early while any of these holds:

- Less than a tenth of the space that SeamFS can use is really free and not [reserved](../../docs/capacity.md), or less than both 8 GiB and half of it.
- The other failure domains lack the [space to rebuild](../../docs/capacity.md) one, even if all data is in replicas. On four servers, status warns earlier.
- etcd is too full to create files.

Overwritten bytes that collection is about to free count as free too, so beside overwrites a purge starts up to 8 s later.

While a disk is down or out, and neither drained nor removed, space is short only below that tenth of the other disks, without reservations. In a nearly full cluster, `rm` is final at once. Protect what matters.

| Action | Detail |
|---|---|
| `protect` | `write-once` and the header's size, if they apply |
| `refused-overwrite` | The offset. One event a minute for each session and write-once file, without a user ID, and with the process ID of the client or mount |
| `set-quota`, `remove-quota` | The limits |
| `delete`, `replace`, `restore`, `unprotect`, `seal`, `unseal`, `unreserve` | |
| `reserve` | The bytes that a file first reserved |
| `rename`, `link` | The new path |
| `truncate` | The new size. Includes `O_TRUNC` |
| `purge` | The manager's reason, unless an admin asked |
| `evict`, `drain`, `cancel-drain`, `remove-server`, `revoke`, `accept-loss`, `salvage` | The session, server, certificate or files |

## Copies

A location is `CLUSTER_FILE:PATH`, a local path or `s3://BUCKET/KEY`. A tree's entries go directly into the destination, and a file that is
copied to a directory keeps its name. Only root copies owners. The hard links of a regular file are links again in a cluster, also after a copy
back. Elsewhere, across quotas, beyond 1,000 names, and with `--salvage` or `--undo-since`, each name is a separate file. A FIFO, socket or device node that the
destination cannot have stays in the manifest, but only root copies a device node into a cluster. Other data named `.seamfs-copy` is an error.

| Exit status | `copy` | `verify` |
|---|---|---|
| 0 | Every file is saved, verified and one state of its source | Every byte, hole, special file and `user.` attribute matches the manifest. Outside a cluster, the last two may be absent |
| 1 | An entry failed or kept changing. The others are copied | There is no manifest |
| 2 | `--salvage` may have left out bytes | It names the records that differ, and missing or interrupted files |

A local copy is read back from the disk. A cluster and S3 check each write's checksum, and a file in a cluster is read back before it is sealed.

- A deleted file stays in the copy. To drop it, or to let an entry of another type take its name, delete it there together with
  `.seamfs-copy/files/NAME`. In a cluster, a deleted hard link may keep changing with the other names of its file.
- Bytes that an overwrite or a truncate replaces are first stored in `.seamfs-copy/files/NAME/replaced/TIME_SIZE`, unless you pass
  `--discard-replaced`. They stay until you delete that directory. `seamfs copy COPY NEW --undo-since 2027-01-10T14:30:00Z` puts back all
  that was replaced from then on. Bytes that were only added since then stay.
- `copy` refuses to overwrite a file that it has not written, a copy of another path, and without `--repair` a copy that has changed.
  A sealed copy in a cluster never changes, a protected one never shrinks, and a write-once one keeps its saved bytes. New copies in a write-once
  directory inherit that, so `unprotect` those whose sources are overwritten.
- A source with [lost bytes](../../docs/troubleshooting.md) fails with `EIO`. They never become holes in the copy.

A cluster tells its changes from versions. A local source has none, so a changed file is read again whole.

Credentials, region and endpoint come from `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`, `AWS_SESSION_TOKEN`, `AWS_REGION`, `AWS_ENDPOINT_URL`
and `AWS_CA_BUNDLE`, or from the `AWS_PROFILE` in `~/.aws/credentials` and `~/.aws/config`. Instance roles and SSO are not used.
Without a CA bundle of your own, the distribution's is trusted.

- **A file can have at most 5 TiB.** The object stores holes as zeros, which do not cross the link.
- Changes travel in pieces of 16 MiB. The server assembles them, which needs twice the file's size until it ends. A follower does that at the
  seal, or after 10 minutes without a write. Until then the object is absent or old, but `verify` and copying back work.
- S3 has no locks, so run one `copy`, or one set of shards, for each destination. Let a lifecycle rule abort old multipart uploads.
- In a key, each backslash and each byte that is not printable UTF-8 becomes `%XX`. Copying the tree back restores the name.

## Certificates

A running node uses new files within 2 s, for its new connections. While the certificate and the key do not match, or
the certificate is invalid, it keeps the previous pair. Established connections outlast their certificate's expiry.
Servers and clients also replace their connection to the manager. After that, revoking the old certificate ends no session
and stops no server. `seamfs clients` shows which serial number a session uses.

The manager refuses a revoked certificate at once and ends its sessions, whose unsaved writes are lost. Such a client
fails with `EACCES` until it is restarted with another certificate. Each server
refuses it from its next map update on. A server whose own certificate is revoked exits. A revocation is permanent,
and part of the metadata's backup.

- The authority cannot be replaced, and a manager's certificate cannot be revoked. `revoke` refuses its file, and its serial number
  if a reachable manager uses it. For that check it waits up to the connect timeout, and warns of each manager that it does not reach.

## Slow servers

| Cause | Effect | `seamfs status` |
|---|---|---|
| A mean delay above 10 ms and 1.5 times the median, or 1.25 times for about 15 s | None | A note, for at most three disks |
| One stall of 0.5 s, or a link or CPU that loses throughput at 30 ms and twice the median | Demoted | The same |
| A delay above 100 ms and twice the median for 2.5 s, or a stall within 30 s of its return | Demoted | A problem, and the state `slow` |
| A demoted disk lags 1.5 s behind a group of four | The group goes on with three members, and it catches up after its return | The same |
| It stays 1 s behind for 20 s, or is so at its third demotion. In a group of three, it delays commits for 4 s or stalls them for 1.1 s (0.95 s if it lacks CPU time). | It **counts as failed**, and other disks get its replicas | The same |

A problem names the server and what is slow. The alerts are `SeamfsSlowDisk`, `SeamfsSlowLink` and `SeamfsSlowCpu`.
Repair the cause, and the server returns by itself. If you cannot, [drain](../../docs/operations.md) it.

### Return

A disk returns when it has not been slow for 20 s. If it becomes a problem for the same cause within 30 minutes, it waits three times as long each time, up to 9 minutes.

### Limits

- A slow primary delays the fsyncs of its groups by up to 1.5 s. In a group of three, so does any member, and the group has two replicas until
  a member that stalled it is replaced.
- A fault shows only under load, so a demoted disk that is idle returns even if it is still slow. The next load demotes it again.
- Inline writes need space from every member. A backup with a slow inbound link can delay them until it is demoted.
- If fewer than three other hosts remain, a server that counts as failed stays in its groups, and still limits the write rate.
- If too few other hosts remain for a stripe, as in a cluster of four, new data has three replicas, which fill the other disks twice as fast.
  The demoted disk gets stripes again, and limits the write rate, while another has less than half as much free space as it has, or
  has only reserved space left. Replicas would not fit then.
- Fewer than half of the servers are demoted. At most a quarter of the hosts, or one, count as failed, and a second only when all groups are fully replicated without the first.
- Detection needs a leading manager and three servers.
- A resource that is slower than before but adds little delay is not named.
- A link that has been slow since before the manager saw it carry load gets a note, and is demoted only
  if it delays heartbeats.
- A machine whose noise exceeds 100 ms may be demoted without a fault, and so may the busiest disks when all become much slower.
- While stripes are being repaired, and for up to 6 s afterwards, only a stall demotes a link or CPU.
- A slow path between a client and a primary is not detected.

## Settings

| Setting | Default | Meaning |
|---|---|---|
| `parity_count` | 3 from seven hosts, or with racks from eight [slots](../../docs/internals/stripes.md); otherwise 2 | Parity fragments of each new [stripe](../../docs/internals/stripes.md), from 2 to 4. It needs two more failure domains than its value, or four racks of two hosts. |
| `spare_domain_count` | One rack; two hosts from ten on, otherwise one | Failure domains that a new stripe [leaves unused](../../docs/internals/stripes.md), from 0 to 4. Losing more at once rewrites every stripe of a small cluster. |
| `min_stripe_kib` | 128 | Smaller batches go to a primary, which [makes stripes of them](../../docs/internals/stripes.md). From 1 to 1024. |
| `span_mib` | 2048 | The longest [span](../../docs/internals/stripes.md) of a new file, rounded down to a power of two. 1 spreads consecutive chunks over the file's groups. |
| `session_timeout_s` | 10 | A client that is silent for this long stops using its cache. Nobody waits for it any longer, and a conflicting lock ends its session. From 2 to 600. |
| `session_hard_timeout_s` | 120 | A client that is silent for this long loses its session even if nobody needs its locks. Time without managers does not count. A value below `session_timeout_s` counts as that. |
| `min_failure_timeout_s` | 0 | Raises every shorter [timeout](../../docs/internals/timeouts.md) after which a stalled server or disk counts as failed, up to 100. For overloaded machines: a stall then delays calls for this long. A process that exits is still detected at once. Also a setting of the servers. |
| `failure_domain` | `host` | A group's replicas never share one, and at most two of a stripe's fragments do, on different hosts. Set it to a rack name to survive the loss of a rack. Labels that differ only in case, spacing, the kind of a dash or their Unicode encoding are one domain, and `seamfs init` refuses them. |
| `network_threads` | the core count minus 3; at least 1 per disk, and at most 8 or 4 per disk, whichever is more | Threads for fragments, and as many for requests and replication, divided evenly among the disks. With several disks, further ones read the clients' sockets |

## Recovery

Run `seamfs recover ADMIN_FILE`. With `--from BACKUP_FILE`, it uses that file unless etcd or a server has newer metadata.
   If that metadata lacks changes of the file, the command stops: omit `--from` to keep it, or add `--accept-loss` to discard it.
