# A new disk inherited the drain of a removed one

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** A disk that was added after another was drained and removed showed as `drained` and got no data.
- **Cause.** It reused the removed disk's index, and with it that target's record.
- **Fix.** Another disk at a removed target is drained only if its whole server is, like any new disk.
- **Test.** `NewDiskAtTheIndexOfARemovedOneIsNotDrained`.
- **Cost.** None.
