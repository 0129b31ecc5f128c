# `follow()` waited at the end of a sealed file

- **Found by** an independent tester, a model.
- **Symptom.** After the last record of a sealed survey, `follow()` raised `TimeoutError`, or waited for ever without a timeout.
- **Cause.** A waiting read knows nothing of seals, and an open file had no call that returns them.
- **Fix.** After each second without a record, `follow()` calls `seamfs_get_file_protection`. If the file is sealed it reads once more, because the
  seal may have saved the record. It then ends if the record starts at or beyond the end of the file and the caller gave no `stop`.
  A hole, a partial last record and a `stop` beyond the end still raise `TimeoutError`, which programs of 0.3.0 catch, but at once.
- **Rejected.** A new errno of `seamfs_pread_wait`, which C programs do not expect. Asking at every miss: a reader that keeps up misses often.
- **Tests.** `test_follow_ends_at_the_end_of_a_sealed_file` and `test_follow_reports_a_record_that_a_sealed_file_lacks`.
- **Cost.** A follower of a stalled file queries its attributes once a second. The end of an already sealed file takes 1.1 s to notice.
