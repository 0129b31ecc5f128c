# A wrapper counts as closed before its bytes are saved

Open, with no attempt.

- **Found by** an independent tester of the clients, a model.
- **Symptom.** During another thread's `Client.close()`, `wrapper.closed` is true and a `close` that was bound earlier returns at once.
  If the process then dies, the bytes are lost (9 of 9 runs).
- **Cause.** The fix for [writes during a close](python-buffered-write-during-close.md) sets `closed` first, to refuse other threads' writes.
  It stays, because the old bug dropped bytes without a process dying (18 of 360 files).
- **Test.** `test_wrapper_is_saved_once_another_thread_sees_it_closed` is expected to fail.
