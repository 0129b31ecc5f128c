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

## Late flushes

glibc flushes the stdio streams after the last destructor, so an `fopencookie` stream wrote to a disconnected client. The destructor now only
saves, and from then on each write is saved before it returns. That leaves the question of who closes the session.

| Option | Fault |
|---|---|
| Nobody | Leases and locks block other nodes until the session expires, after every exit without a disconnect |
| The destructor releases them, and a late write takes its own lease or session | The stream's bytes arrive after the unlock that should have covered them |
| The manager, when the connection ends | A forked child keeps the socket open, and it needs a new message |
| The flush of a stream of the library (chosen) | It relies on glibc's order, newest stream first. If that changed, late writes would fail and be reported |

The library opens its stream when it is loaded, and puts a byte into it only in the destructor, so `fflush(NULL)` has no effect on it.
It is flushed after the program's streams and before `stdout`, so a closed pipe there cannot prevent the disconnect. A stream that is older than
a `dlopen` of the library is flushed too late, which is reported. A timer disconnects after 30 s, which also fails a late write to an unavailable cluster.

glibc holds the lock of its stream list during that flush, and `getaddrinfo` needs it to read `/etc/hosts`. So the destructor first queries the size
of each writable file, for at most 2 s, which completes the connections to its primaries. A late write that still needs a new connection to a host
name, after a failover at that moment, waits for the timer and is reported. This hazard is known from reading, and no test forces it.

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
