# Ctrl-C made a buffered append appear twice

- **Found by** an independent tester of the clients, a model.
- **Symptom.** After Ctrl-C, a file that was written through `io.BufferedWriter` in mode `a` had its last buffer twice, in 10 of 10 runs.
- **Cause.** Python runs a signal handler when the library returns, so `File.write` raised after it had appended. The wrapper kept
  the bytes, and its `close()` wrote them again.
- **Fix.** `File.write` remembers such an append. If the next one begins with the same bytes and the size still covers them, it returns their count.
- **Rejected.** Returning the count and raising later. Python code cannot defer an exception past its own return.
- **Failed attempt.** Doing that for every caller. An unbuffered write that only began with the same bytes lost them
  (`test_interrupted_unbuffered_append_shortens_no_later_write`).
- **Test.** `test_interrupted_append_of_a_wrapper_is_stored_once`.
- **Cost.** One copy of the interrupted bytes, and one size query.
