# Two concurrent writes of a Python file used one position

- **Found by** CI, where `test_exit_saves_every_byte_that_a_wrapper_accepts[busy_daemon-text]` failed once.
- **Symptom.** The exit handler flushed a `TextIOWrapper` while a daemon thread wrote to it. One write overwrote the other, and zeros followed.
- **Cause.** `File.write` advanced the position after `pwrite`, which releases the GIL. A first write waits for its lease, long enough for the other thread to fill 8 KiB.
- **Fix.** The position advances first, and returns if the write fails. A lock was rejected: a signal handler that closes the client would take it in the opposite order.
- **The order.** A thread switch between the wrapper and the file could still swap the two writes, because a `TextIOWrapper` has no lock. The program had one writing thread,
  and only the exit handler added a second, so this was not CPython's limit. A local file kept its order in 60 runs beside a thread that flushed in a loop.
  During the handler's flush, `File.closed` now blocks other threads' new calls of the wrapper. A call that is in progress has taken all pending text itself.
  `test_flush_at_exit_keeps_the_order_of_a_thread` fails without that.
- **Test.** `test_flush_beside_a_write_of_a_text_wrapper_loses_nothing`, which failed without the fix.
