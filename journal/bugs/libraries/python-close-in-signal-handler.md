# Python: a close in a signal handler, or after Ctrl-C, hung

- **Found by** an independent tester of the API, a model.
- **Symptom.** A SIGTERM handler that called `Client.close()` hung in 9 of 10 runs, and Ctrl-C inside `with` in 1 of 80.
- **Cause.** `close()` waited for a use count that its own thread held, or that `KeyboardInterrupt` had leaked.
- **Fix.** Each thread holds its own reentrant lock during a call, and `close()` takes each of them once. It then resets the pointer,
  and those of the client's files and directories, so an interrupted call that continues raises `ValueError`.
- **Rejected.** Only skipping the own thread's uses: the interrupted call would continue with a freed pointer.
- **Test.** `test_signal_handler_can_close_during_a_call` and `test_keyboard_interrupt_in_a_call_does_not_block_close`, which hung
  without the fix.
- **Cost.** Not measured. A call takes one lock instead of two.
