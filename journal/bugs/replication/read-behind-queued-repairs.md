# A read waited for all queued repairs

- **Found by** an independent reviewer of the code, a model, as a lead. Shown in a simulated cluster.
- **Symptom.** A read of a corrupt chunk returned only after the repairs that a scrub had queued, of which there can be 65,536.
- **Cause.** A repair with a waiting caller went to the front only if it was new. It never is, because the store reports the chunk
  before it fails the read.
- **Fix.** The first caller moves the repair to the front.
- **Test.** `ReplicatorTest.ReadDoesNotWaitForRepairsThatWereQueuedBeforeItsChunk`, whose read waited for 398 of 400 repairs
  without the fix.
- **Cost.** One pass over the queue for each such read.
