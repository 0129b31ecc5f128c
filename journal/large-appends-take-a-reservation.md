# Concurrent large appends take reserved space

Open, with no attempt.

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A survey reserves all but 40 MiB of a small cluster. Four clients then append 32 MiB each to other files at once,
  and the survey fails with `ENOSPC`. That happened in 2 of 2 runs, and in 1 of 2 before partly saved appends were completed.
- **First cause.** The rest of a [partly saved append](retried-append-stored-twice.md) ignores reservations, whatever its size. In the
  simulator one append of 24 MiB beside 10 MiB of unreserved space is enough. With `completes_append` removed from its flushes, the survey
  finishes and the append waits.
- **Second cause.** Plain writes of four clients at once exceed the limit too: each disk stored 26 MiB, against 13 MiB for one client.
  Only the primary checks a replicated write, against its own disk. Presumably the primaries each admit the same space before the
  others' bytes arrive, which was not traced. On six servers with stripes the same writes took no reserved space.
- **A lead.** Four appends of 24 MiB also overran the whole reserve of the simulated disks, 4 MiB of 40, and every target then left its
  groups because a write did not complete. Real disks have a reserve of at least 64 MiB, and were not tried.
- **Tests.** `PartlySavedAppendTakesNoReservedSpace` and `ConcurrentWritesTakeNoReservedSpace` are expected to fail.
