# Fatal signals that did not end a blocked call

- **Found by** an independent tester of the mount, a model.
- **Symptom.** With the servers paused, `cat` stayed blocked after SIGQUIT, SIGABRT or SIGXCPU. So did it after SIGKILL if its
  user had 400 supplementary groups.
- **Cause.** The mount looked for a pending SIGKILL, which `complete_signal` does not add for a signal that dumps core. It also read only
  the first 4,096 bytes of `/proc/TID/status`, where the groups precede the signal sets.
- **Fix.** It reads each file of `/proc` to its end. A pending signal that dumps core counts too, unless it is blocked, ignored
  or caught, or the thread has a tracer.
- **Test.** `test_core_signals_and_many_groups_end_a_blocked_call`.
- **Cost.** One more `read` for each file of `/proc`.
