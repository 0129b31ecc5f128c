# A wrapper counts as closed before its bytes are saved

- **Found by** an independent tester of the clients, a model.
- **Symptom.** During another thread's `Client.close()`, `wrapper.closed` is true and a `close` that was bound earlier returns at once.
  If the process then dies, the bytes are lost (9 of 9 runs).
- **Cause.** The fix for [writes during a close](python-buffered-write-during-close.md) sets `closed` first, to refuse other threads' writes.
  It stays, because the old bug dropped bytes without a process dying (18 of 360 files).
- **Fix.** A buffer's `truncate` flushes and then calls the file under one lock. `Client.close()` passes a sentinel, on which the file saves
  and only then sets `closed`. `io.TextIOWrapper` accepts text without that lock, so only `closed` can stop it.
- **Cost.** One more `fsync` for each such file.
- **Test.** `test_wrapper_is_saved_once_another_thread_sees_it_closed`, which is expected to fail for text.

In 0.4.0 [one protocol](../../decisions/python-wrappers.md) replaced these fixes and some of their tests. It also ends the cases that stayed open.
