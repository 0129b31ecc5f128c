# A waiting read returned a torn record

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A reader waited for the tail of a record that crossed a chunk boundary. After a truncate and a rewrite it got the old head with the new tail.
- **Cause.** The read kept each chunk's reply for its whole wait.
- **Fix.** A read of several parts first asks without waiting. If a part is missing, it waits for that, and then starts over.
- **Rejected.** Comparing truncation revisions, because an overwrite of the head had the same effect.
- **Test.** `ClientReadTest.ReadWhenSavedKeepsNoChunkFromBeforeItsWait`.
- **Cost.** Such a read that has to wait takes two more round trips, and transfers its bytes twice. About one survey record in 22 crosses a boundary.
- **Limit.** Like any read, the last round is not atomic. The library waits for each 4 MiB of a larger range separately, so
  `test_large_waiting_read_keeps_no_truncated_bytes` is expected to fail.
