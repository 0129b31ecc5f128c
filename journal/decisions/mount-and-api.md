# The mount, the C API and the Python package

All figures are from one 32-vCPU virtual machine with a load average of 40 to 70 from other builds and
tests. Ratios within a row are more reliable than absolute values.

## Blocking handlers on one blocking client

The `Client` state machine is asynchronous, and its callbacks run under the runtime lock. A FUSE reply is
a system call that copies up to 1 MiB, so it must not run there.

1. Reply from callbacks, through a queue and reply threads. One more handoff for every request.
2. Block the FUSE worker, as the C API blocks the application's thread. libfuse's default of 10 workers
   would let 10 lock waiters stop the mount, but the limit can be raised since 3.12.

We took option 2 with a limit of 10,000 and did not build option 1. A cached write completes on the
calling thread, and the mount, the library and the inspection commands share one implementation. The cost
is that a handler cannot abandon its request, so only lock waits can be interrupted.

A killed caller is released differently: a thread answers its request with `EINTR`, and the handler runs
on. FUSE interrupts do not suffice. The kernel sends one for the first signal of any kind, none for a later
SIGKILL, and none for the FLUSH of the dying process. So the thread reads `/proc/TID/status` for requests
older than 0.5 s. The reply also frees the kernel's inode lock, so later changes of that inode wait in the
daemon; otherwise a killed truncate could erase a newer write. The first version then inspected the system call of a
thread that had exited, and took a waiting `RWF_APPEND` for a plain write. Such a request now has no effect.

16 writers and 2 readers, 2 GB per run, alternating:

| Interface | Saved GB/s | Median `write` | Median write to read |
|---|---|---|---|
| 18 mounts | 0.59, 0.72, 0.68 | 66 to 106 µs | 0.7 to 1.1 s |
| C API | 0.75, 0.76, 0.69 | 8 to 10 µs | 67 to 75 ms |

A second series gave 0.67, 0.78 and 0.82 against 0.81, 0.78 and 0.94. The two readers on mounts fell behind, because each `pread` of a record was
one round trip. That was before the client read ahead of strided reads.

## Lookups without a size query

With no kernel caching, `stat` and `open` are each a LOOKUP and a GETATTR, and both replies carry a size.
Size queries of a file are paced, so two of them made `open` through the mount ten times slower than
through the C API (1,550 against 150 µs), the worst gap in the first latency table.

- Caching attributes in the kernel for even one tick would break P4.
- Checking permissions in the daemon would remove the GETATTR of `open`, but would replace the kernel's
  checks with ours. Not built.
- Chosen: LOOKUP repeats the last reported size unless the file is open on this node. The kernel shows no
  size without a GETATTR. An open file needs the true size, because a smaller one makes private mappings
  fault and asynchronous reads end early.

| Median of 500, three alternating runs | Before | After |
|---|---|---|
| `stat` | 1,759, 1,868, 1,847 µs | 1,209, 1,088, 1,166 µs |
| `open` and `close` | 2,165, 1,871, 2,102 µs | 1,612, 1,499, 1,460 µs |

Names are never cached, not even those of directories: after another node swaps two directories by
rename, a cached name would open the old file.

The next gap was the header scan, at one round trip for each 240 bytes. Strided read-ahead in the client
took its median from 291 to 2.0 µs through the C API, and from 390 to 92 µs through the mount, which is
the cost of a cached read through FUSE in that run.

Creating a file takes 11 ms or more, nearly all in etcd, also on tmpfs. `GOMAXPROCS=2 GOGC=400` for etcd
gave 10.9, 9.9 and 10.5 ms against 12.4, 10.8 and 11.7, and no higher rate for concurrent creates, at a
load average of 100. That was too little to adopt.

## fallocate needs its own operation

`stat` followed by a truncate to the larger size erases whatever another node wrote beyond it in between.
Writing a zero at the new end can overwrite that node's byte. Refusing is no better, because glibc then
emulates `posix_fallocate` with such writes. So the truncation got a grow-only flag.

## Two nodes create one file

If CREATE finds that another node was first, the kernel has skipped the permission check and `O_TRUNC`,
because it believes that the file is new. The mount answers `ESTALE`, which makes the kernel repeat the
whole open, and the second attempt takes the ordinary path.

## ctypes rather than pybind11

ctypes needs no extension module for each Python version, and releases the GIL by itself. It adds about
5 µs to a call (6.0 against 1.1 µs for a cached 240-byte read). Batches are built as NumPy structured
arrays, so a gather costs the same as from C (10 against 12 µs per header).

## Faults found by trying

- The daemon reported its parent's process ID, because the cluster file is loaded before `fork`.
- `close` on one mount followed by a nonblocking `flock` on another failed in 1 of 300 rounds, because
  RELEASE is asynchronous. With one retry after 50 ms, none of 300 failed. HDF5 locks this way.
- The kernel does not clear set-ID bits on a `direct_io` write, and libfuse 3.14 hides the flag that asks
  the daemon to. They are cleared at open instead.
- Python's `readall` trusted the size, which omits other nodes' unsaved writes.
- A wrong alarm: two fio jobs on adjacent regions failed verification. `strace` on a local disk showed that
  fio writes its last block past `--size`.
- A test deadlocked by starting a subprocess while it held a descriptor on a stopped mount: the child's
  `close` waits for FLUSH.

## Details of the design

These describe commit cb35149c.

### The mount

`src/client/fuse` serves a mount from one client. `read` and `write` bypass the kernel's page cache unless the file
is sealed, because the kernel would write back whole pages over other nodes' bytes.

While requests arrive back to back, one worker polls for the next one for up to 120 µs, which keeps a core busy.
Concurrent namespace changes share an etcd transaction, but the kernel serializes a mount's changes to one directory.

### Mounting

The command reports success after the reply to INIT. Root mounts with the type `fuseblk`, which alone gets SYNCFS. The mounting thread
has a private root directory in which the cluster file's path names a new loop device, so the mount's source still matches fstab.
A child process aborts the connection through `fusectl` when the main thread exits.

### Tests and benchmarks

`tests/cluster/test_applications.py` runs fio with verification, cp, rsync, tar and segyio.
With test hooks, `SEAMFS_HOLD_DIRECTORY` lets a test hold a reply, as in `tests/cluster/test_mount_page_races.py`.
`build/release/bin/call_latency` and `bench/call_latency.py` measure single calls through the C API, Python and a mount.
`bench/metadata_calls.py` also counts the manager's requests for each.
