# A waiting append blocks a reserved file of the same client

- **Found by** an independent tester of the [fix for large appends](large-appends-take-a-reservation.md), a model.
- **Symptom.** A survey reserves all but 40 MiB. Its client appends 250 MiB to another file, and that append waits for space. The
  client's next write to the survey then waited too, until the reservation was ended.
- **Cause.** A file with a reservation may write while the cache holds less than twice its limit. An append enters the cache whole, so
  one can exceed that. The survey waited for the append's memory, and the append for the end of the survey's reservation.
- **Fix.** The bytes of partly saved appends do not count toward that limit.
- **Test.** `WaitingAppendLeavesCacheMemoryForAReservedFile` failed without the fix. On three real servers the survey now finishes.
- **Cost.** While such an append waits, the cache can hold its size plus twice `cache_mib`.

Since 0.4.0 an append [obtains its space](../../decisions/space-ledger.md#appends) before it enters the cache, so this exception is deleted.
