# A resumed copy succeeded although its bytes were overwritten

- **Symptom.** A program overwrote a copy while that was interrupted. The next `seamfs copy` exited with 0, and `verify` reported the bytes.
- **Cause.** In the state `updating` the copy's stamp proves nothing, because the interrupted run changes it too. The resumed run compared only what the source had changed.
- **Fix.** It also compares the other bytes and holes with their records, and refuses a difference until `--repair`.
  In a cluster each record has a change token of the copy, so only chunks that changed since are read. A local file has no such list and is read whole,
  unless the failed run was still able to record the stamp, as a follower is during an outage of its source.
- **Rejected.** A stored time until which the copier may write. It would miss an overwrite just after a kill.
- **Cost.** After a kill, and in the run that follows shards, a local copy is read once. A cluster copy costs one listing for each saved segment above 16 MiB.
- **Test.** `test_interrupted_copy_that_was_overwritten_is_refused`.
