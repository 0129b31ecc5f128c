# Python dropped the last writes at exit

- **Found by:** an independent tester of the API, a model.
- **Symptom:** `multiprocessing` workers exited with 0 without their last records. An `io.BufferedWriter` that was open
  at exit lost its buffer.
- **Cause:** a forked worker ends with `os._exit`, which skips `atexit`. `Client.close()` closed a file before its
  wrapper had flushed.
- **Fix:** in a worker, a finalizer starts a thread that joins the non-daemon threads and then closes the client. The
  finalizer cannot close it itself, because those threads may still write. `Client.close()` finds the `io` wrappers of
  its open files with `gc.get_referrers` and flushes them, outermost first.
- **Tests:** `test_worker_exit_saves_writes` and `test_exit_flushes_io_wrappers`.
- **Cost:** up to three scans of the Python heap when a client is closed with open files.
- **Not covered:** workers that are killed, as by `Pool.terminate()`, and wrappers outside `io`, such as `gzip.GzipFile`.

An independent tester, a model, broke the first fix in four ways, which `test_exit_saves_writes` now covers:

| Case | Cause | Change |
|---|---|---|
| A fork server's worker connects while it imports | Its finalizers are dropped afterwards | Register again after that |
| A thread pool forks the worker | It exits without joining its threads | The finalizer itself saves the files |
| `gc.freeze()` | `gc.get_referrers` omits frozen wrappers | Unfreeze at exit |
| A spawned worker writes in an `atexit` handler | The client was closed before | Its finalizer only saves. Skipping that too lost the writes of a forked worker that had changed its start method |
