# A waiting read returned a torn record

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A reader waited for the tail of a record that crossed a chunk boundary. After a truncate and a rewrite it got the old head with the new tail.
- **Cause.** The read kept each chunk's reply for its whole wait.
- **Fix.** A read of several parts first asks without waiting. If a part is missing, it waits for that, and then starts over.
  The library does the same with the 4 MiB pieces of a larger request.
- **Rejected.** Comparing truncation revisions, because an overwrite of the head had the same effect.
- **Test.** `ClientReadTest.ReadWhenSavedKeepsNoChunkFromBeforeItsWait` and `test_large_waiting_read_keeps_no_truncated_bytes`.
- **Cost.** Such a read that has to wait takes two more round trips, and transfers its bytes twice. About one survey record in 22 crosses a boundary.
  A request above 4 MiB must transfer each 24 MiB within 30 s, whatever its timeout.
- **Limit.** Like any read, the last round is not atomic. The fix needs format 3, because an older server cannot cancel only the wait.
