# After Ctrl-C, a confirmed append was dropped

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Ctrl-C interrupted an `io.BufferedWriter.write` above the buffer size in mode `a`. The next equal record was confirmed but not appended.
- **Cause.** The fix for [repeated appends](python-interrupt-repeats-append.md) treated that record as a retry. But such a write bypasses the buffer, and `io` never retries it.
- **Fix.** `File.write` remembers an interrupted append only if it fits into the wrapper's buffer.
- **Rejected.** Comparing addresses, because an application can write the same object twice.
- **Tests.** `test_equal_record_after_an_interrupted_append_is_stored` and `test_interrupted_append_drops_no_write_of_the_next_wrapper`.
- **Cost.** An interrupted append and its retry each search the heap for the wrapper, which undoes `gc.freeze()`.
- **Limit.** The flush of a buffer around a smaller buffer can be repeated. So can that of an exactly full buffer from Python 3.13 on (not run).
- **Rejected for that limit.** Comparing with the largest buffer would drop an equal record that is written to the inner one. Testing whether this thread holds the outer buffer's lock
  can deadlock, because it holds the inner one's.
