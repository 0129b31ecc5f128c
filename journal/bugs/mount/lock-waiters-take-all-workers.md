# Lock waiters take all workers of a mount

- **Found by** an independent tester of the clients, a model.
- **Symptom.** With 10,050 blocked `flock` calls on one mount, the holder's unlock had not returned after 40 s. With 9,900 it took 26 s
  on a loaded machine, and with 2,000 the whole run took 2 s.
- **Cause.** Each blocked request occupies one of 10,000 workers. The delay below that limit is unexplained.
- **Fix.** At most 4,096 requests wait for locks. A further one is sent as a nonblocking request, and fails with `ENOLCK` if it conflicts.
- **Test.** `test_lock_waiters_leave_workers_for_the_unlock` fails without the limit. It starts 4,097 calls, because 10,000 calls and their
  workers would take most of a machine's 32,768 process IDs.
- **Cost.** A call behind 4,096 to 9,998 waiters used to succeed, and now fails. Waiting without a worker would remove the limit.
