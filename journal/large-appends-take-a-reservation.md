# Concurrent large appends take reserved space

Open, with no attempt and no test.

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A survey reserves all but 40 MiB of a small cluster. Four clients then append 32 MiB each to other files at once,
  and the survey fails with `ENOSPC`. That happened in 2 of 2 runs, and in 1 of 2 before partly saved appends were completed.
- **Cause.** Not examined. The rest of a partly saved append ignores reservations, which cannot explain the earlier failure.
