# Client.close() dropped a wrapper's bytes

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Bytes that an `io.BufferedWriter` had accepted were missing, and every `close()` had succeeded.
- **Causes.** Another thread wrote between the flush of the wrapper and the close of its file. Or `gc.freeze()` hid the wrapper,
  because only the close at exit unfroze the heap.
- **Fix.** Before the flush, `File.closed` becomes true for all other threads. A buffer checks it under its lock. Every search for wrappers unfreezes.
- **Rejected.** Closing the wrapper, which releases its lock between its flush and the close of its file.
- **Tests.** `test_wrapper_refuses_a_write_after_the_last_flush` and `test_close_flushes_a_frozen_wrapper`.
- **A third case.** In a signal handler that had interrupted the wrapper, its flush raised `RuntimeError` and the file was closed anyway.
  `close()` now raises before it closes anything (`test_close_during_a_wrappers_write_keeps_its_bytes`).
- **Cost.** A Python call for each buffered write. Closing a client with open files undoes `gc.freeze()`.
