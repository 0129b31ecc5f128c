# The library at exit and at fork

## Exit

A program that called `exit(0)` after 32 writes lost 30 of them, and its leases blocked other nodes until they expired.

| Option | Fault |
|---|---|
| Disconnect in an `atexit` handler | Handlers and static destructors that the program registered before it connected run later, and may still write |
| Disconnect in the library's destructor | It runs after all `atexit` handlers, so after OpenSSL's cleanup if the program enabled that. A flush may need a new connection |
| Both (chosen): the handler saves, the destructor saves the rest and closes the session | |

Both steps run on their own threads with a timeout, because programs call `exit` from signal handlers that may have
interrupted a call under the runtime lock. Threads that are still in a call when the session closes block instead of
failing, since an error there could change the exit status of a correct program. The program now loses 0 of 32 writes.

## Fork

A child hung in `seamfs_connect` if another thread of its parent had been connecting at the time of the fork. OpenSSL has
process-wide locks and no fork handlers. A lock around `seamfs_connect` would not do: handshakes also run after each
failover, and `fork` would wait up to 10 s for an unreachable cluster. `ForkGuard` instead surrounds only the
non-blocking OpenSSL calls. With it, 1,500 of 1,500 children connected.

## Signals between nodes

Programs announce that a file is complete by unlocking another file, or by creating or renaming a marker. The size covers
only saved writes, so the next node appended at an old size, and 99 of 200 records were lost. Making every size query
flush all writers would cost a survey 400 callbacks per `fstat`. The signalling call saves instead, which costs nothing
while no byte is dirty. It does not fail when such a flush fails: on a full cluster that would refuse the `unlink` that frees space.
