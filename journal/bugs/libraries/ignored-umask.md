# The library ignored the umask

- **Found by** an independent tester of the clients, a model.
- **Symptom.** With umask 077, new files got mode 0644 after `main` had called `pthread_exit`, and without `/proc`.
- **Cause.** The library read the main thread's mask from `/proc`, and assumed 022 if it was not there.
- **Fix.** It reads the calling thread's mask. Without `/proc` it calls `umask` twice.
- **Tests.** `test_new_file_gets_the_umask_of_its_thread` and `test_new_file_gets_the_umask_without_proc`.
- **Cost.** Without `/proc`, the process's mask is 077 between those two calls.
