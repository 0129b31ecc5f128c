# One lock per node instead of shards

## Problem

A server must handle about 64,000 records a second (6 GB/s on six servers: a third as a primary, two
thirds as a backup), and the same logic must run in a single-threaded simulator.

## Options

1. Shard groups over threads, each with its own connections and log. No lock, but 440 clients
   × 6 servers × 4 shards is 10,560 connections, and the 32 records of one fsync scatter over 24
   queues and 24 logs, which leaves little to batch.
2. One logic thread, with I/O threads that hand messages to it. Two thread handoffs for each hop.
3. One lock. The I/O thread that decrypted a message takes the lock and runs the handler.

## Decision

Option 3, by calculation and not by measurement: at an estimated 5 µs of logic per record the lock is
held for a third of the time, and everything that costs per byte (system calls, TLS, copies) stays
outside it. The simulator is the same code with one thread. A host that outgrows one lock runs
several server processes in one failure domain.

## Related choices

- **Truncations and tombstones travel in the cluster map.** The first design had the manager send
  freeze, apply and thaw messages, with the freeze replicated in each group. A new primary already
  applies the map before it serves, so a freeze in the map survives failover without further
  mechanism. Tombstones are a range set of inode numbers, whose size is bounded by the number of live
  files, and deletion needs no acknowledgement.
- **The store applies a mutation at append, and the primary holds replies until commit.** Letting
  reads wait for overlapping mutations would starve a reader of a range that is rewritten
  continuously. Reading a snapshot and then waiting for its commit cannot starve.
- **A lease epoch apart from the group epoch.** The loss of a backup changes the group but not the
  primary's lease table, so clients need not report or resend.
- **Rejected: releasing a lease in the flush that it covers.** It would save the release message. But
  if the acknowledgement is lost, the client resends under a lease that the primary has already given
  to another writer, and overwrites newer saved bytes.

## Details of the design

These describe commit cb35149c.

### Threads

Each target of a server has these threads. The server itself has one more `seamfs-control` and `seamfs-connect`.

| Thread | Work |
|---|---|
| `seamfs-control` | Timers and control connections; with `network_threads = 0`, all connections |
| `seamfs-data-N` | Requests to primaries, and replication. Each connection is bound to one thread |
| `seamfs-frag-N` | As many again for fragments, so that no commit waits for their decryption and copies (S8) |
| `seamfs-tasks` | With four or more data threads: handlers and disk completions while the runtime lock is contended |
| `seamfs-connect` | Accepting, connecting and handshakes. A listener's has nice 5, so handshakes take one core at most, and yield to established work |
| `seamfs-io-N`, `seamfs-fio-N` | Only in a server with several disks, and at most one of each for a core: they read and decrypt the shared sockets of requests and of fragments, and hand the frames to the disks' threads |

A thread reads all its ready sockets, up to 1 MiB, decrypts the frames and verifies the checksums of their
extents. It then takes the runtime lock once and runs their handlers. If the lock is contended, the frames go
to `seamfs-tasks` instead, through a queue of 64 such batches. Headers are parsed and encoded under the lock.

`send` only queues. After it releases the lock, the thread that ran the handlers encrypts and writes their
messages itself, and so does an application thread that is about to wait for a reply. `seamfs-tasks`, timers
and a `write` that need not wait leave that to the connection's thread, which also continues when a socket is full.

Timers use `CLOCK_BOOTTIME`. The threads block all signals. A transport does not survive
`fork`.
