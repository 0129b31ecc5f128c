# Where the manager keeps its state

## Problem

The manager must take over in about 2 s, answer a namespace call in about one etcd commit, and hold
directories of 100,000 entries in bounded memory. A transaction that times out may still be applied.

## Options

Only the chosen option of each pair was built. The others were rejected by reasoning.

- **A log with snapshots, or one key per record.** The starting design had one etcd value per change.
  That needs snapshots, log compaction and replay, and either the whole namespace in memory or a
  second representation of it. With one key per record, etcd's own compaction is enough and a takeover
  loads only `state/`. The cost is a transaction with 2,400 puts when every group changes, so the
  supervisor raises etcd's limits. A test commits 20,000 keys at once.
- **A guard on the term, or on the whole head.** With the term alone, a transaction that timed out
  could be applied after its successor. With the whole head it can be resent until the outcome is
  known. Reading the head together with other keys also proves which state they belong to, so a
  stale read of etcd 3.4 is detected instead of trusted.
- **A commit per lookup, or a leader lease.** The takeover timeout already implies a lease, so a
  cached lookup costs no transaction. It relies on the same bound on clock drift as sessions do.

## What went wrong

- **Copying the map per subscriber.** In the test with 300 servers, 2,400 groups, 1,000 clients and one
  takeover, `perf` put 5.7 s in `ConnectionTable::subscribe`, about 2.8 s for each round of 1,300
  snapshots. That is longer than the takeover timeout, so on real machines each new leader would
  probably have lost its term while it greeted its peers. The simulator charges no time for CPU work
  and passed. Serializing a large update once brought it to 0.03 s. One run each, on a busy machine.
- **The first grant of a new server had incarnation 0.** A reference to a protobuf submessage was taken
  before the submessage existed. A log line that appeared twice gave it away; there is now a test.

## Failure reports

"Two reports mark a server down" lets two servers that are cut off from the rest take down healthy
ones. A report therefore counts only if its sender reports fewer servers than report the suspect.
A single broken link never reaches two reports and would stall its groups, so after 1.5 s one end is
marked down anyway.
