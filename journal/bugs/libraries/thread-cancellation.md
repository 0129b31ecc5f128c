# `pthread_cancel` in a call aborted the process

- **Found by** an independent tester of the API, a model.
- **Symptom.** Cancelling a thread that waited in `seamfs_fsync` aborted its process.
- **Cause.** The wait was a cancellation point, and glibc unwinds the stack, which the C functions do not permit.
- **Fix.** Each call disables cancellation until it returns.
- **Test.** `test_thread_cancellation_waits_until_the_call_returns`, which failed without the fix.
- **Cost.** A cancelled thread ends only after its call, which waits for as long as its servers are unavailable.
