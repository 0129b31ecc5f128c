# `Client.close()` beside `open()` crashed the interpreter

- **Found by:** an independent tester of the API, a model.
- **Symptom:** the interpreter crashed when one thread closed a client while others were in `Client.open()`.
- **Cause:** `close()` listed the open files before `open()` had registered its file. Disconnecting freed that file, and
  `open()` returned a `File` with a dangling pointer.
- **Fix:** `open()` keeps the client in use until the file is registered. If `close()` has begun by then, `open()` closes
  the file and raises `ValueError`.
- **Test:** `test_open_beside_client_close_returns_no_freed_file`.
- **Cost:** one lock acquisition for each `open()`.
