# A poll waits too long for an absent writer, or for two batches

- **Found by** an independent tester of the client, a model.
- **Symptom.** A poll waited 19 s instead of 13 s for a writer that reached only managers. A poll of a hole between dirty bytes could take 2.4 s.
- **Cause.** A receipt stopped a callback's timeout until the primary repeated the callback 5 s later. A poll's callback stays open for most of each batch, so a fault usually follows its receipt.
  And a read's second round, which confirms a hole, was a poll again if the first had found no byte.
- **Fix.** The timeout of a poll's callback counts from the holder's last message. A round is a poll only in the first 100 ms of its read.
- **Rejected.** Repeating the callback after 1.5 s would still add that time.
- **Tests.** `PollWaitsNoLongerThanOtherReadsForAnAbsentWriter` (18.7 s before, 13.7 s now, as for a plain read) and `PollOfAHoleBetweenDirtyBytesWaitsForOnlyOneBatch`.
