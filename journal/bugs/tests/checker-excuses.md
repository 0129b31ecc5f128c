# Bounding the checkers' excuses

## Problem

Both checkers accepted too much. A forged history showed that one failed `ftruncate` excused a saved write that vanished an
hour later. In the simulator, any fault of a client excused all its later expiries, one bit flip every later `EIO`, one full
disk every later `ENOSPC`, and the first fault every later timeout.

## Decisions

- Each excuse has a range and an interval (docs/internals/testing.md, docs/internals/fault-tests.md). The simulator extends an interval through
  faults that follow within 5 s, because a manager cannot finish a truncate or an expiry while it is down.
- The excuse for `EIO` after a bit flip was deleted instead of bounded. A serving group has a second intact replica, and none
  of 6,000 seeds needed it.
- The bound on early expiries is `session_timeout` less 2 s. With 1 s, 1 of 3,000 seeds failed: a client that was cut off from
  the managers, and 1.2 s later from the servers too, began to expire 9.0 s after the second fault, of a timeout of 10 s.
- The campaign corrupts one server per cluster. Without scrubs, damage on several could hit all replicas of a chunk.

## Rules that histories cannot expose

Without R3 two primaries serve at once for up to 0.5 s, but the grace period (L7) usually hides that from the applications.
The simulator therefore checks the messages: no primary or manager may answer a request that was sent after its successor took
over. Searches without R3, M1 and the server's side of L6 took 3.5, 2.2 and 1.2 s on two cores of a busy machine.

A wrong guess: cutting the leader off from etcd should expose M1. 20 s on four cores found nothing, because a leader processes
no request while a transaction is in flight. Only a leader that is paused between two transactions can answer from old state.
