# Two concurrent writes of a Python file used one position

- **Found by** CI, where `test_exit_saves_every_byte_that_a_wrapper_accepts[busy_daemon-text]` failed once.
- **Symptom.** The exit handler flushed a `TextIOWrapper` while a daemon thread wrote to it. One write overwrote the other, and zeros followed.
- **Cause.** `File.write` advanced the position after `pwrite`, which releases the GIL. A first write waits for its lease, long enough for the other thread to fill 8 KiB.
- **Fix.** The position advances first, and returns if the write fails. A lock was rejected: a signal handler that closes the client would take it in the opposite order.
- **Left.** A thread switch between the wrapper and the file can still swap two such writes, because a `TextIOWrapper` has no lock.
- **Test.** `test_flush_beside_a_write_of_a_text_wrapper_loses_nothing`, which failed without the fix.
