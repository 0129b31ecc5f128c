# Assumptions about libraries and the kernel

Two independent reviews listed what the code assumes of each dependency. "Source" says what it was
compared with: a source file of the named version, an installed header or man page (6.03), the kernel's
`fs/fuse`, or a test. We do not use io_uring, but programs may use it on a mount.

## etcd 3.4.23

| Assumption | Source | Verdict |
|---|---|---|
| An absent key equals no value, and has version 0 | `etcdserver/apply.go`, `EtcdStoreTest` | Holds |
| Reads in a transaction see its writes; a failed guard still reads | `EtcdStoreTest` | Holds |
| A read-only transaction may be stale | `v3_server.go`, `CHANGELOG-3.4.md` | Needed: reads are meant to be linearizable, but a paused process can return stale ones before 3.4.42. The head is compared anyway |
| A transaction names a key once | `v3rpc/key.go` refuses duplicates | It is the contract of `Transaction` |
| etcd refuses to promote a learner that has not started | `CHANGELOG-3.4.md` | Only from 3.4.24. The supervisor first waits for the learner's client URLs |
| A single member syncs before it replies | `CHANGELOG-3.4.md` | From 3.4.21 |
| etcd's revision never falls | `CHANGELOG-3.4.md` | It can before 3.4.32, after a crash during compaction. We count our own revisions, and use no watch or lease, which most later fixes concern |
| A defragmentation is safe | `mvcc/backend/backend.go`, `CHANGELOG-3.4.md` | **Wrong**, as was this file's claim that we used none: 0.2.0 and 0.3.0 did. A failed one panics in 3.4.23, and one beside a snapshot can corrupt the database before 3.4.38. [It is removed](../bugs/metadata/defragmentation-crashes-etcd.md) |
| A negative quota disables etcd's space check | `NewBackendQuota` in `etcdserver/quota.go` | Holds |
| The field numbers in `etcd.proto` | `rpc.proto`, `kv.proto` | Hold |
| The TLS client port serves gRPC for HTTP/2 with `application/grpc` | `embed/serve.go` | Holds |
| Log frames have a 56-bit length and 8-byte padding; record types are 2, 4 and 5 | `wal/encoder.go`, `wal/wal.go` | Holds |
| A new member's log survives a power loss | `wal.Create` syncs only the log directory's parent | **Fixed**: we create and sync `member/` and its ancestors |
| A process without a command line has released its ports | Fault campaigns: 9 to 15 ms later | **Fixed**: the supervisor waits for the address (`WaitsWhileAddressIsInUse`) |
| Every connection uses TLS 1.3 | `pkg/transport/listener.go` | Ours do. etcd's listeners also accept TLS 1.2; `--tls-min-version` came in 3.4.25 |

## FUSE, libfuse 3.14 and io_uring

| Assumption | Source | Verdict |
|---|---|---|
| `direct_io` gives exact ranges, and refuses shared mappings | `fs/fuse` | Holds |
| No FSYNC follows an `O_DSYNC` write | `fs/fuse` | Holds; the write handler syncs |
| `RWF_DSYNC` arrives as `O_DSYNC` | `fuse_write_flags`, `do_write` in libfuse | Holds |
| The offset of an `O_APPEND` write is stale | `fs/fuse` | Holds; the handler ignores it |
| Every append carries `O_APPEND` | `fuse_write_flags` | **Wrong for `RWF_APPEND`**. Fixed where `/proc` shows the call, which excludes io_uring: see mount-appends.md |
| The kernel serializes the writes to an inode, and sends a call's pieces in order | `fuse_dio_wr_exclusive_lock`, `fuse_direct_io` | Holds without `FOPEN_PARALLEL_DIRECT_WRITES` and `FUSE_CAP_ASYNC_DIO` |
| A write only raises the cached size | `fuse_write_update_attr` | Holds |
| `/proc/TID/syscall` shows consistent registers, or "running" | `task_current_syscall` in `lib/syscall.c` | Holds |
| The caller is still in its call when we read `/proc` | Code, then reproduced | **Fixed** in 95d84c4: not after we have answered for a killed caller. Its `RWF_APPEND` became a plain write |
| A piece with the expected thread, offset and call length continues an append | `fuse_direct_io` reports no early end | **Open**: after a short append, that thread's next append of the same length is taken for its rest. It fails once with `ETIMEDOUT` if 3 s have passed, and may otherwise lose its lock early. From reading |
| Errors of FLUSH reach `close`; those of RELEASE are lost | `fs/fuse` | Holds |
| `O_TRUNC` arrives in OPEN | `fuse_common.h` | Holds |
| Without `HANDLE_KILLPRIV` the daemon need not clear set-ID bits | `fuse_common.h` | Not so under `direct_io`; the open handler already clears them |
| An interrupt before registration is not lost | `fuse_lowlevel.h` | Holds |
| Asynchronous direct reads end at the kernel's size | `fs/fuse` | Holds; documented |
| libfuse starts a worker when all are busy, and cancels none inside a handler | `fuse_do_work` | Holds |
| BATCH_FORGET reaches the `forget` handler | `do_batch_forget` | Holds, once per inode |

## OpenSSL 3.0.22, ipsec-mb 1.3 and the record layer

RFC 8446 was read as quoted in other TLS implementations, several for each passage.

| Assumption | Source | Verdict |
|---|---|---|
| The nonce is the IV XOR the sequence number, and the header is associated data | RFC 8446 5.2 and 5.3; tests exchange records with libssl | Holds |
| libssl uses only sequence number 0 of each traffic secret | Code: no tickets, one greeting, no `SSL_shutdown` | Holds, so no nonce repeats |
| libssl reads nothing beyond the greeting | `SSL_CTX_set_read_ahead.pod`; `ssl_conf.c` has no command for read-ahead | Holds |
| 2²³ records per key are safe | RFC 8446 5.5: 2^24.5 | Holds |
| A missing `close_notify` cannot truncate a message | Code: frames have lengths, and every close is a failure | Holds |
| libssl leaves the socket unencrypted when we take over | `ssl_conf.c`: `openssl.cnf` can enable kernel TLS | **Fixed**: the option is cleared (`OverridesSystemDefaultsThatWouldBreakTheRecordLayer`) |
| `openssl.cnf` cannot add an authority | `ssl_mcnf.c`: the system section may not use `VerifyCAFile` | Holds |
| OpenSSL is not cleaned up at exit | `crypto/init.c` | Only if we initialize it first. [The library does when it is loaded](../bugs/libraries/openssl-cleanup-at-exit.md) |
| With `encrypt_payload = false` the peer is authenticated | Code | At connect only. Headers and payloads can then be changed in transit, as documented |
| A certificate identifies a peer | Code | Only its role: any server certificate can claim any server ID |
| ipsec-mb's key data needs 64-byte alignment | `intel-ipsec-mb.h` | Holds; we align it |
| ipsec-mb's GCM calls share no state | `error.inc`; release notes of 1.4 | Each call clears a global error number, which we never read after setup. It costs little: see below |

Encrypting 16 KiB records in a loop, in GB/s for each of eight workers: 8.1, 8.2 and 7.6 as threads,
which share that cache line, and 8.4, 9.9 and 9.4 as processes. With four workers: 9.0, 8.3 and 9.7
against 9.2, 8.2 and 10.3. A server encrypts far less than that, so we changed nothing.

## RocksDB 7.8.3

| Assumption | Source | Verdict |
|---|---|---|
| Without the WAL, a batch is durable and atomic once `Flush` returns | `builder.cc` syncs the table, `flush_job.cc` the directory and `version_set.cc` the manifest | Holds with one column family |
| `Flush` also waits for a memtable that was switched automatically | `FlushMemTable`, `WaitForFlushMemTables` | Holds; a background error is returned |
| The order within a batch is irrelevant, although `sort` is unstable | Code: a table lists each changed key once | Holds |
| A missing index is noticed despite `create_if_missing` | Code: segments without a checkpoint are an error | Holds |
| An iterator that ends early reports why | Code: `status()` is checked | Holds |
| `Resume` fails during automatic recovery | `DBImpl::Resume` | Holds; a listener disables that recovery |
| The database can continue after ENOSPC | Fault campaigns | Its log file's writer aborted; fixed in 7ef8bea |

## Asio 1.22 and Protobuf 3.21

| Assumption | Source | Verdict |
|---|---|---|
| `async_wait` reports bytes that arrived before the call, although epoll is edge-triggered | `epoll_reactor::start_op` | Holds: every wait repeats `EPOLL_CTL_MOD` |
| Any thread may post to a context with the concurrency hint 1 | `scheduler.ipp` | Holds: the hint keeps the mutex |
| A task that a handler posts runs after the other sockets that were ready | `scheduler.ipp` | Holds; only batching depends on it |
| Closing a descriptor ends its events, even if a forked child has a copy | `reactive_descriptor_service.ipp` | Holds: an assigned descriptor is removed from epoll explicitly |
| A short read or write has exhausted the socket | epoll(7) | Holds for streams |
| File names that are not UTF-8 can be parsed | The `.proto` files | Holds: only addresses, hosts and the cluster ID are `string` |
| An arena does not free a block on the stack | `arena.h` | Holds |

## The C library

These became relevant when application threads began to write to the sockets. Each test failed first.

| Assumption | Verdict |
|---|---|
| A `thread_local` object lives as long as its thread can call us | **Fixed**: `exit` destroys it before the exit handlers run, so `seamfs_disconnect` in one of them encrypted into freed memory (`test_exit_handler_can_disconnect`) |
| A forked child cannot harm its parent's client | **Fixed**: its calls would write to the parent's connections with the parent's nonces. They now fail (`test_forked_child_cannot_use_or_end_the_parents_session`) |
| A forked child can create its own client | **Fixed** for the buffer pool, whose mutex another thread could hold during the fork (`ForkedChildAllocatesAlthoughAnotherThreadWasAllocating`). OpenSSL's locks, which handshakes take, have no such protection from us |

## fsync, O_DIRECT and O_DSYNC

No test cuts the power of a real disk.

| Assumption | Source | Verdict |
|---|---|---|
| An `O_DSYNC` write to preallocated space also persists the extent's state | open(2): includes the metadata that is needed to read the data | Holds |
| A sync includes the disk's cache | fsync(2) | Holds |
| A write to a segment cannot fail with ENOSPC | fallocate(2) | Holds as documented; any write error stops the server |
| A segment's name is durable before its first write | fsync(2): the directory needs its own sync | Holds: allocate, sync, rename, sync the directory |
| A failed sync is not retried | Code | Holds |
| A new data directory survives a power loss | fsync(2) | **Fixed**: of several new levels, only the last was synced |
| The files of `seamfs init` survive a power loss | fsync(2) | **Fixed**: TOML files were renamed unsynced, and no directory was synced. Without `identity.toml`, the next `init` would have replaced both authorities |
