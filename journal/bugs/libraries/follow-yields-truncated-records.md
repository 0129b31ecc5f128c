# `follow` yielded records that were truncated 5 s earlier

- **Found by** a tester (a model).
- **Symptom.** A follower waited at record 20. The writer truncated there and wrote all later records again. The follower yielded the new record 20 and the old ones from 21 on.
- **Cause.** It kept the rest of the batch that it had read before the wait. The batch's own wait of 0.1 s had the same fault, and so had a caller that takes records slowly.
- **Fix.** A batch never waits. After a wait only that record is yielded. Records that were read ahead are dropped after 0.1 s, which the manual now states.
  Checking each record against the servers would be exact, but costs a round trip for each.
- **Tests.** `test_follow_drops_records_that_it_read_before_a_wait` and `test_follow_drops_records_that_a_slow_caller_has_not_taken`.
- **Cost.** Following 564 MB of a live survey at 100 MB/s took 1.0 and 1.1 s of CPU instead of 0.6, and read 6% more bytes, in the same time (two runs each, on tmpfs and a busy machine).
