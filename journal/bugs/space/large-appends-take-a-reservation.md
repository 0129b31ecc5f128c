# Concurrent large appends take reserved space

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A survey reserves all but 40 MiB of a small cluster. Four clients then append 32 MiB each to other files at once,
  and the survey fails with `ENOSPC`. One `seamfs_append` of 200 MiB is enough. A mount appends in pieces of 1 MiB and returns a short count.
- **First cause.** The rest of a [partly saved append](../mount/retried-append-stored-twice.md) ignored reservations, whatever its size.
- **Fix.** While any space is reserved, an append above 4 MiB to a file without a reservation resends its rest as a plain write.
  On real processes the survey then finished beside appends of 1 × 200, 1 × 80, 4 × 32 and 20 × 4 MiB.
- **Rejected.** A short count: groups save their chunks independently, so the saved bytes are no prefix of the append. The same limit
  without a reservation: a single appender of large records would wait on full disks, where it now finishes its record and then gets `ENOSPC`.
- **Cost.** Such an append [waits for space](partly-saved-append-blocks-on-full-disks.md) where it used to succeed, also if the disks are
  full and the reservation is small. Each smaller append can still take up to 4 MiB of reserved space.
- **Second cause.** Plain writes of four clients at once exceed the limit too: each disk stored 26 MiB, against 13 MiB for one client.
  Only the primary checks a replicated write, against its own disk. Presumably the primaries each admit the same space before the
  others' bytes arrive, which was not traced. On six servers with stripes the same writes took no reserved space.
  One client's write or append of 100 MiB did, on disks of 256 MiB: they stored about 30 MiB each. That cause was not traced either.
- **A disk's reserve** is exceeded in the same way. In the simulator, four writes or four appends of 24 MiB use all 4 MiB of it, and every
  target then leaves its groups because a write does not complete. On three real servers of 256 MiB, 16 writes of 40 MiB left 32 MiB of the
  reserve's 64 MiB in 2 of 2 runs. So did 16 appends in 2 of 3 runs, and in the third they left nothing. No group stopped serving.
- **Tests.** `PartlySavedAppendTakesNoReservedSpace` and `PartlySavedAppendCompletesWhenTheReservationEnds` failed without the fix.
  `SmallAppendsBesideAReservationDoNotWait` covers the limit. `ConcurrentWritesTakeNoReservedSpace` and
  `ConcurrentWritesDoNotExhaustTheReserve` are expected to fail.

Ended in 0.4.0 by [the ledger](../../decisions/space-ledger.md). Backups hold a credit for each primary, and the exception for the rest of an append is deleted.
