# A heartbeat hides that a writer waits for its reader

- **Found by** an independent tester of the client, a model.
- **Symptom.** A producer waited for its consumer after each record, and stored 8 bytes in the same file every 50 ms. It was 11 to 37 times slower than with 0.4.0.
- **Cause.** `BatchExtender` recognized a stall only as a pause in all writes to the file, so each record waited for a whole batch.
- **Fix.** A batch also ends when its bytes or its writes lag behind three quarters of their rate before it. The first lag only restarts the measurement, because a paced writer
  that has caught up lags once too. A second one suspends extensions as a pause does. A write at the offset of one of the last eight is no progress, whatever its size.
- **Rejected.** Ignoring small writes misses a large heartbeat. Extending only ascending writes would exclude a node with several writers of one file.
- **Tests.** `WriterThatRewritesAHeartbeatKeepsItsRate`, `WriterThatAppendsAHeartbeatKeepsItsRate` and `WriterThatAppendsAHeartbeatAsLargeAsARecordKeepsItsRate`. Without their part of the fix
  they write 23, 19 and 14 records, with it 49, 190 and 174, and without extensions 51, 200 and 200. `WriterThatHasCaughtUpSoonGetsLongBatches` guards the paced writer.

The tester's script, on a loaded machine, in records per 10 s:

| The consumer uses | 0.4.0 | Before | After |
|---|---|---|---|
| `pread_wait` | 242 | 21 | 228 |
| `pread_wait`, with a window of 8 | 1,116 | 97 | 1,085 |
| `pread` | 962 | 28 | 1,062 |
| A mount | 1,029 | 31 | 1,029 |

## What remains

If the other new writes keep three quarters of both rates, the writer looks like a survey. That includes a stream that was already extended when the exchange with the reader began.
`WriterThatWaitsBesideAFasterStreamKeepsItsRate` is an expected failure, with 23 records instead of 51. Only batches that are sent early as a probe could tell, and each survey would pay for them.
