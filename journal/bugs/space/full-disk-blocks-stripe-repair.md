# One full disk blocked the repair of stripes

- **Found by** an independent tester of the stripes, a model.
- **Symptom.** Another user filled one of six disks, a file was written as 3 + 2 on the others, and one of those was lost. No stripe
  was repaired, although four disks were almost empty.
- **Cause.** The full disk was the only possible destination, so the plan never reached the rewrite as a narrower stripe.
- **Fix.** A task leaves out a destination that has answered `ENOSPC`, if all holders of the stripe have a weight. Without another
  destination it rewrites the stripe, narrower or inline.
- **Rejected.** Leaving out every member of weight 0: such a disk accepts rebuilds for another margin, and in a nearly full cluster
  the rewrites would take more space than the rebuilds.
- **Test.** `FullDiskTest.RepairRewritesStripesIfTheOnlyDestinationIsFull`, which failed without the fix.
- **Cost.** The rewritten stripes take more space, until they are widened again.
