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
