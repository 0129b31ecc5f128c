# A demoted disk throttled a cluster of four servers

- **Found by** an independent tester of the stripes, a model.
- **Symptom.** With exactly m + 2 servers, a survey of 40 MB/s fell to 3.5 MB/s after one disk had slowed to 2 MB/s and was demoted.
  With five servers, or without stripes, it kept its rate.
- **Cause.** A writer took demoted members whenever the others did not suffice for a stripe.
- **Fix.** A client leaves them out while three other failure domains are usable, so that the batch goes inline. The groups have
  left that disk under the same condition. Rewrites still use it, because no writer waits for them.
- **Failed attempt.** The first fix ignored space. A reviewer, a model, showed that a survey then got `ENOSPC` at 75% of its
  reservation, beside the empty demoted disk. The writer now uses that disk again once another has less than half its free space,
  or less than twice its own reserved bytes. A second attempt passed its unit test and still failed, because clients did not get the
  reserved bytes with the map. Now they do.
- **Test.** `SlowTargetTest.DemotedDiskOfFourGetsNoFragments`, which failed without the fix, and
  two `DemotedDiskOfFourGetsFragments` cases, which failed with the earlier attempts.
- **Cost.** Such batches take three times their size instead of two, until they are converted to stripes. Without a reservation,
  a demotion that lasts can cost about a third of the free space until then. Where space is short, the survey is throttled as before.

Since 0.4.0 a reservation no longer makes writers use the demoted disk. They replicate until [a ledger](../../decisions/space-ledger.md) refuses.
