# Client.close() dropped a wrapper's bytes

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Bytes that an `io.BufferedWriter` had accepted were missing, and every `close()` had succeeded.
- **Causes.** Another thread wrote between the flush of the wrapper and the close of its file. Or `gc.freeze()` hid the wrapper,
  because only the close at exit unfroze the heap.
- **Fix.** `close()` closes each wrapper, which flushes it just before its file is closed. Every search for wrappers unfreezes.
- **Failed attempt.** A `File.closed` that became true for other threads before the flush. Another tester, a model, showed three new faults: such
  a thread skipped its own flush, signal handlers ran inside that property, and CPython replaced their exceptions.
- **Limit.** As with the built-in `open`, a write that overlaps the close of its own wrapper can be dropped, because CPython releases the lock after the flush. The tester's script still fails
  in 4 of 10 runs, and `test_write_after_the_last_flush_of_a_wrapper_is_saved` is expected to fail.
- **Tests.** `test_close_saves_a_buffered_write_during_the_close_of_another_file` and `test_close_flushes_a_frozen_wrapper`.
- **A third case.** In a signal handler that had interrupted the wrapper, its flush raised `RuntimeError` and the file was closed anyway.
  `close()` now raises before it closes anything (`test_close_during_a_wrappers_write_keeps_its_bytes`).
- **Cost.** Closing a client with open files undoes `gc.freeze()`.
