# A lazily unmounted process unmounted its successor

- **Found by** an independent tester of the clients, a model.
- **Symptom.** After `fusermount3 -uz` and a new mount on the same path, SIGTERM to the old process removed the new mount. Later
  files went to the local disk, with a successful fsync.
- **Cause.** libfuse unmounts by path.
- **Fix.** The process unmounts only if the path still has its device number.
- **Test.** `test_sigterm_after_lazy_unmount_keeps_the_next_mount`, which failed without the fix.
- **Cost.** None. A mount that another one covers stays in the mount table, disconnected.
