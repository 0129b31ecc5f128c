# Wrappers that stayed open at exit lost accepted bytes

- **Found by** an independent tester, a model, before the release of 0.4.0. Version 0.3.0 raised `ValueError` in all these cases.
- **Symptom.** Writes to an `io` wrapper after the package's exit handler succeeded, and were lost without a message. Of 24 such programs, 19 lost bytes.
- **Cause.** The handler flushed the wrappers and relied on their finalizers for the rest. Any daemon thread that runs a function of a module keeps
  that module's wrappers alive. A wrapper in another module can be finalized when its file no longer works, and `io` discards that error. And a finalized
  `TextIOWrapper` still accepted text, because its file stayed open.
- **Fix.** `atexit` releases its arguments after the last handler, so the finalizer of one closes the wrapped files then, by the protocol of `Client.close()`.
  New wrappers are refused from that time.
- **Rejected.** Keeping wrappers usable for finalizers: nothing runs after them that could flush, and a `BufferedWriter` has no write-through mode.
- **A second fault,** also in 0.3.0: a signal handler that called `close()` inside the file's `write` dropped the 8 KiB that a `TextIOWrapper` was passing down.
  That thread now counts as one that is still in a call.
- **Tests.** `test_exit_saves_every_byte_that_a_wrapper_accepts` and `test_client_close_in_a_signal_handler_keeps_the_pending_text`.
- **Cost.** The exit takes 0.5 s longer if an idle daemon thread has used a `TextIOWrapper`, because nothing tells whether it is still in that call.
  A call that takes longer to reach the file gets `ValueError`, and drops the text that it holds.
