# The loss of one of three servers purged the trash

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** With any reservation, a server that stayed down for 60 s made the manager purge the whole trash, and writes to
  other files failed with `ENOSPC`.
- **Cause.** The capacity was 0 with fewer than three failure domains, although groups go on writing two replicas.
- **Fix.** Two domains count with two replicas. Without any capacity, nothing is purged for space.
- **Test.** `TwoRemainingDomainsKeepTheirFreeSpace`, which failed without the fix.
- **Cost.** None.
