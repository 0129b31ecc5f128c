# `--repair` left zeros, or destroyed replaced bytes

- **Found by** an independent tester, a model, by reading the code.
- **Symptom.** After a local or cluster copy was truncated, `--repair` or the resumption of an interrupted run exited with 0 and left
  zeros. In S3, `--repair` overwrote the copy with a mistake at the source and kept nothing.
- **Cause.** A repair compared only the ranges in which the copy still had data, and trusted the records elsewhere. In S3 it discarded
  all records.
- **Fix.** A repair compares every recorded range, also in S3, where it now sends only the pieces that differ. An interrupted copy that
  ends before its records is refused.
- **Test.** `test_repair_mends_the_copy_and_keeps_replaced_bytes` and `test_interrupted_copy_that_was_truncated_is_refused`, which
  failed without the fix.
