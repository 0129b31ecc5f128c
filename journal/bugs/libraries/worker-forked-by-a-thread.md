# A Python worker that a thread has forked loses late writes

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A `multiprocessing` worker that a daemon thread has forked closes its client too early: writes of later finalizers
  and of executors fail, and it exits with 0. A worker that a thread pool has forked loses a later finalizer's accepted write,
  and exits with 1.
- **Cause.** The main thread of the first worker inherits the daemon flag, so the exit thread does not wait for it. The second
  worker joins no thread, and nothing saves after the client's finalizer.
- **Fix.** The exit thread also joins the main thread. The finalizer removes the main thread from the thread pool's inherited
  registry, so that Python's shutdown does not fail while it joins that thread.
- **Limit.** Python cannot join a thread that it has not started, so a worker that such a thread has forked still closes early.
- **Tests.** `test_worker_of_a_daemon_thread_saves_a_late_finalizer_write` and `test_worker_of_a_thread_pool_saves_a_late_finalizer_write`.
  `test_worker_of_a_foreign_thread_saves_a_late_finalizer_write` is expected to fail.

Ended in 0.4.0. The client's finalizer had priority 0, so it ran before other finalizers and needed a thread to outlast them. It now has the
lowest priority. A worker whose main thread cannot be joined ends right after it, so there the finalizer itself closes the client.

A client that such a worker created in a finalizer of negative priority got no finalizer that still ran, and lost its writes. It now registers a handler with `threading`, whose
shutdown is the worker's last step. `test_worker_of_a_foreign_thread_saves_a_client_of_a_late_finalizer` fails without that.
