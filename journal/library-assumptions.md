# Assumptions about etcd, FUSE, OpenSSL, RocksDB and fsync

An independent review listed what the code assumes of each. "Source" says what it was compared with:
a file of etcd v3.4.23, an installed header, our earlier study of the kernel's `fs/fuse`, or a test.
"Recalled" means known documentation or source that was not opened again, which is weaker evidence.
io_uring is not used.

## etcd 3.4.23

| Assumption | Source | Verdict |
|---|---|---|
| An absent key equals no value, and has version 0 | `etcdserver/apply.go`, `EtcdStoreTest` | Holds |
| Reads in a transaction see its writes; a failed guard still reads | `EtcdStoreTest` | Holds |
| A read-only transaction may be stale | `v3_server.go` | Conservative: it is linearizable by default, and the head is compared anyway |
| The field numbers in `etcd.proto` | `rpc.proto`, `kv.proto` | Hold |
| The TLS client port serves gRPC for HTTP/2 with `application/grpc` | `embed/serve.go` | Holds |
| Log frames have a 56-bit length and 8-byte padding; record types are 2, 4 and 5 | `wal/encoder.go`, `wal/wal.go` | Holds |
| A new member's log survives a power loss | `wal.Create` syncs only the log directory's parent | **Fixed**: we create and sync `member/` and its ancestors |
| A process without a command line has released its ports | Fault campaigns: 9 to 15 ms later | **Fixed**: the supervisor waits for the address (`WaitsWhileAddressIsInUse`) |
| Every connection uses TLS 1.3 | `pkg/transport/listener.go` | Ours do. etcd's listeners also accept TLS 1.2 |

## FUSE and libfuse 3.14

| Assumption | Source | Verdict |
|---|---|---|
| `direct_io` gives exact ranges, and refuses shared mappings | Kernel study | Holds |
| No FSYNC follows an `O_DSYNC` write | Kernel study | Holds; the write handler syncs |
| The offset of an `O_APPEND` write is stale | Kernel study | Holds; the handler ignores it |
| Every append carries `O_APPEND` | `fuse_write_flags`, recalled | **Wrong for `RWF_APPEND`**. Fixed where `/proc` shows the call: see mount-appends.md |
| Errors of FLUSH reach `close`; those of RELEASE are lost | Kernel study | Holds |
| `O_TRUNC` arrives in OPEN | `fuse_common.h` | Holds |
| Without `HANDLE_KILLPRIV` the daemon need not clear set-ID bits | `fuse_common.h` | Not so under `direct_io`; the open handler already clears them |
| An interrupt before registration is not lost | `fuse_lowlevel.h` | Holds |
| Asynchronous direct reads end at the kernel's size | Kernel study | Holds; documented |

## OpenSSL and the record layer

| Assumption | Source | Verdict |
|---|---|---|
| The nonce is the IV XOR the sequence number, and the header is associated data | RFC 8446 5.2 and 5.3, recalled; tests exchange records with libssl | Holds |
| libssl uses only sequence number 0 of each traffic secret | Code: no tickets, one greeting, no `SSL_shutdown` | Holds, so no nonce repeats |
| 2²³ records per key are safe | RFC 8446 5.5, recalled: 2^24.5 | Holds |
| A missing `close_notify` cannot truncate a message | Code: frames have lengths, and every close is a failure | Holds |
| libssl leaves the socket unencrypted when we take over | `SSL_OP_ENABLE_KTLS`, which `openssl.cnf` can set | **Fixed**: the option is cleared. Not tested |
| With `encrypt_payload = false` the peer is authenticated | Code | At connect only. Headers and payloads can then be changed in transit, as documented |
| A certificate identifies a peer | Code | Only its role: any server certificate can claim any server ID |

## RocksDB 7.8

| Assumption | Source | Verdict |
|---|---|---|
| Without the WAL, a batch is durable and atomic once `Flush` returns | `options.h` (`wait` is the default); syncs of table and manifest recalled | Holds with one column family |
| A missing index is noticed despite `create_if_missing` | Code: segments without a checkpoint are an error | Holds |
| An iterator that ends early reports why | Code: `status()` is checked | Holds |
| The database can continue after ENOSPC | Fault campaigns | Its log file's writer aborted; fixed in 7ef8bea |

## fsync, O_DIRECT and O_DSYNC

The sources are open(2), fsync(2) and fallocate(2), recalled. No test cuts the power.

| Assumption | Verdict |
|---|---|
| An `O_DSYNC` write to preallocated space also persists the extent's state | Holds |
| A segment's name is durable before its first write | Holds: allocate, sync, rename, sync the directory |
| A failed sync is not retried | Holds |
| A new data directory survives a power loss | **Fixed**: of several new levels, only the last was synced |
| The files of `seamfs init` survive a power loss | **Fixed**: TOML files were renamed unsynced, and no directory was synced. Without `identity.toml`, the next `init` would have replaced both authorities |
