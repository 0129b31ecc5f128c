# A reserved file takes another file's reservation

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** A survey reserved 68 MB. Another file reserved 95% of the rest, and called `fsync` every two records.
  The survey then got `ENOSPC` after 1 MB.
- **Cause.** `reserve_space` grants space at the cost of stripes, with a capped headroom for replicas, and
  `is_reserved_for_other_files` lets every reserved file use all reserved space.
- **Attempt.** The map gives each file with a capped headroom a fraction of the reserved space that it may not use. There was no time
  to test that change, so it is not included. It would not fully protect a larger capped file from a smaller one.
- **Rejected by reading.** Refusing only inline writes saves little, because small stripes are narrow. Granting at the cost of
  replicas refuses reservations that `statfs` reports as free. An exact fix needs each file's replicated bytes, which the store does not count.
- **Test.** `test_survey_finishes_after_a_replicated_reserved_file`, expected to fail.

Ended in 0.4.0 by [the ledger](../../decisions/space-ledger.md), which keeps a balance for each reserved file. The test passes, and so does the other file's survey.
