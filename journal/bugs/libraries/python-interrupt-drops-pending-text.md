# Ctrl-C in a text write drops earlier text

A limit of CPython, which docs/python.md names.

- **Found by** an independent tester of the clients, a model.
- **Symptom.** After a `KeyboardInterrupt` in `io.TextIOWrapper.write`, lines that earlier calls had accepted are missing.
- **Cause.** The wrapper discards its pending text when the write below it raises. It does the same on `io.FileIO`.
- **Why no file can prevent it.** The wrapper removes the text from its queue and then calls `write` on the stream below. Python may run a
  signal handler at the first instruction of a `write` that is written in Python, before any `try` block and before it has stored its argument.
  The text then has no other reference. A `write` in C could finish first, but only for a wrapper directly around the file. With a buffer between
  them, the buffer's `write` raises while it flushes older bytes, or at its own check for signals, and the file never sees the text.
  Catching the exception instead would swallow Ctrl-C. Blocking the signal would need a handler that belongs to the application.
- **Test.** `test_interrupted_text_write_drops_earlier_text_as_over_a_local_file` shows the same result for `io.FileIO` and for `File`.
