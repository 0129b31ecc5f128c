# A truncate between two pieces of an append

- **Found by** an independent tester of the mount, a model.
- **Symptom.** A truncate to 0 during another node's append of 3 MB left megabytes of zeros and the end of that append, in 16 of
  20 rounds.
- **Cause.** Later pieces are written at the end of the previous one, under the append lock. A truncate did not take that lock.
- **Fix.** `truncate_between_appends` takes it for every truncate of a mount or the library. A truncate by path opens the file
  for that. It first waits for a manager, so that a truncate that starts during their outage does not block appends.
- **Rejected.** Ending the append short after a truncate: the caller would then append the rest as a torn record.
- **Test.** `test_truncate_does_not_split_an_append`, whose three cases failed without the fix.
- **Cost.** Three more round trips for a truncate, and an open and a close for one by path. As an append does, a truncate now
  fails at the session's limit of locks. If the file's group changed its leader, it also ends the session of an absent client
  that holds a lock on that file.
- **Limit.** A client of 0.2.0 still truncates without the lock. So does the simulator, whose appends have one piece.
