# Transactions through gRPC instead of the JSON gateway

Namespace calls were slow, and etcd used 88% of the CPU time. Its gateway translates each request from JSON and
sends it to its own member over a second TLS connection. The manager now calls `KV/Txn` directly, with
libcurl's HTTP/2 and a subset of etcd's messages, so there is no new dependency.

Three servers on tmpfs, the Python package, medians of 100 serial calls and 1.5 s of 64 threads. Two alternating
runs each, while tests ran at a load average of 23 to 78, so the figures are noisy.

| | JSON gateway | gRPC |
|---|---|---|
| Create and close | 18.3 and 10.3 ms | 8.9 and 7.2 ms |
| Truncate | 29.4 and 23.8 ms | 13.2 and 18.0 ms |
| Unlink | 19.3 and 16.6 ms | 9.9 and 8.4 ms |
| Creates by 64 threads | 738 and 814/s | 1,666 and 1,446/s |
| CPU time of the three members per parallel create | 1.90 and 1.14 ms | 0.90 and 0.83 ms |

- `GOMAXPROCS=2 GOGC=400` saved about 1 ms per create with the gateway, and left the parallel rate unchanged.
  It is not adopted.
- Nagle's algorithm is not the cause: `TCP_NODELAY` was already set.
- Not tried: etcd's batching flags, sending to etcd's leader instead of the local member, and letting
  `ReleaseOrphan` wait for the next batch. A create still needs a read and a write, and an unlink two writes.
