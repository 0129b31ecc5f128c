# A demoted disk throttled a cluster of four servers

- **Found by** an independent tester of the stripes, a model.
- **Symptom.** With exactly m + 2 servers, a survey of 40 MB/s fell to 3.5 MB/s after one disk had slowed to 2 MB/s and was demoted.
  With five servers, or without stripes, it kept its rate.
- **Cause.** A writer took demoted members whenever the others did not suffice for a stripe.
- **Fix.** A client leaves them out while three other failure domains are usable, so that the batch goes inline. The groups have
  left that disk under the same condition. Rewrites still use it, because no writer waits for them.
- **Test.** `SlowTargetTest.DemotedDiskOfFourGetsNoFragments`, which failed without the fix.
- **Cost.** Such batches take three times their size instead of two, until they are converted to stripes.
