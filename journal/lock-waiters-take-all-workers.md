# Lock waiters take all workers of a mount

Open, with no attempt and no test.

- **Found by** an independent tester of the clients, a model.
- **Symptom.** With 10,050 blocked `flock` calls on one mount, the holder's unlock had not returned after 40 s. With 9,900 it took 26 s
  on a loaded machine, and with 2,000 the whole run took 2 s.
- **Cause.** Each blocked request occupies one of 10,000 workers. The delay below that limit is unexplained.
