# An append after a short append

- **Found by** an independent tester of the mount, a model.
- **Symptom.** After an append that ended at `RLIMIT_FSIZE`, the thread's next one failed with `ETIMEDOUT` or contained another
  node's bytes.
- **Cause.** The mount expected the length in the system call's arguments, and took the next call for the missing piece.
- **Fix.** Before it expects another piece, the mount checks whether the call has reached the limit or an unreadable address.
- **Rejected.** Identifying a call by its bytes, because consecutive calls can have equal bytes.
- **Test.** `test_append_after_a_short_append_is_a_new_call`, whose two cases failed without the fix.
- **Cost.** One read of /proc and one of the caller's memory for each piece but the last.
- **Limit.** A call that the kernel shortens for lack of memory, or whose limit or mapping another thread changes meanwhile, is
  still not recognized when it ends, so other appends wait 3 s for its lock.
- **Second fix.** The thread's next call still continued such a call. The mount now compares `syscw` of `/proc/TID/task/TID/io`, which counts the thread's finished writes.
  `test_append_after_an_unnoticed_short_append_is_a_new_call` failed with `ETIMEDOUT` without that. It costs one more read of /proc for each piece of a long append.
  `io_submit` is not counted, and a kernel without `CONFIG_TASK_IO_ACCOUNTING` has no such file. Nor is `splice`, but Linux refuses that with `O_APPEND`.
