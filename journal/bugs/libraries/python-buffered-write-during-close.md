# Client.close() dropped a wrapper's bytes

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Bytes that an `io.BufferedWriter` had accepted were missing, and every `close()` had succeeded.
- **Causes.** Another thread wrote between the flush of the wrapper and the close of its file. Or `gc.freeze()` hid the wrapper,
  because only the close at exit unfroze the heap.
- **Fix.** Before the first flush, `File.closed` becomes true for all threads that are not closing the file. It reads a thread-local value without
  running bytecode. Any thread's `close()` of the wrapper or the file then flushes first, under a lock. Every search for wrappers unfreezes.
- **Failed attempts.**
  - A `File.closed` written in Python. Another tester, a model, showed three new faults: a thread skipped its own flush, signal handlers ran inside
    that property, and CPython replaced their exceptions.
  - Only closing each wrapper. CPython releases the buffer's lock after the flush. With busy writers, 4 of 80 binary files and 80 of 80 text files lost bytes.
  - Concurrent flushes without the lock. One thread closed the file while the other held the pending text, in 4 of 80 files.
- **Limit.** `io.TextIOWrapper` has no lock. Without a buffer below it, with a codec written in Python or with several writing threads, a call that overlaps
  `Client.close()` can still lose its pending text. `test_client_close_during_an_unbuffered_text_flush_saves_the_text` is expected to fail.
  A wrapper that is created after the search is not flushed.
- **Tests.** `test_wrapper_refuses_a_write_after_the_last_flush`, `test_write_after_the_last_flush_of_a_wrapper_is_saved`,
  `test_close_in_another_thread_during_client_close_saves_the_buffers`, `test_text_write_that_overlaps_client_close_is_refused`,
  `test_close_saves_a_buffered_write_during_the_close_of_another_file` and `test_close_flushes_a_frozen_wrapper`.
- **A third case.** In a signal handler that had interrupted the wrapper, its flush raised `RuntimeError` and the file was closed anyway.
  `close()` now raises before it closes anything (`test_close_during_a_wrappers_write_keeps_its_bytes`).
- **Cost.** Closing a client with open files undoes `gc.freeze()`. After that `RuntimeError`, other threads' wrappers already refuse writes.

In 0.4.0 [one protocol](../../decisions/python-wrappers.md) replaced these fixes and some of their tests. It also ends the cases that stayed open.
