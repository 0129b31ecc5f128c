# The audit log named the mount's user, and threads

- **Found by** an independent tester, a model, who ran `fallocate` as uid 2001.
- **Symptom.** The `reserve` event had uid 0 and the mount's process ID.
- **Cause.** A call that names no process is sent as the one that connected. Going through all events showed the same for `reserve` and `unreserve` in the library
  after `seteuid`, and that a mount sent the calling thread's ID as the process ID.
- **Fix.** Reservations name their caller, and a mount resolves the thread to its process.
- **Test.** `test_every_event_names_the_calling_user_and_process` causes each event on a file from a second thread with another user.
- **Cost.** One system call for each change by a main thread, and a read of `/proc` for other threads.
