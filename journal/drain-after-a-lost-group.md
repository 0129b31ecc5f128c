# A drain leaves the fragments of a lost group's stripes behind

Open.

- **Found by** an independent reviewer of [the fix for lost stripes](drain-after-an-accepted-loss.md), a model. The bug is older than that fix.
- **Symptom.** With 8 servers, `parity_count` 2 and no spare failure domain, the loss of a group's three servers was accepted. A fourth
  was drained and removed. When one of the three returned, 30 of 80 records read as `EIO` until the drained server started again.
- **Cause.** `StripePlanner::plan_action` returns `kKeep` for a stripe with no live bytes and `may_have_lost_references`, without
  checking `needs_leaving_member`.
- **Failed attempt.** Failing the repair task of such a stripe made the drain wait. But it still waited 24 s after the disk had
  returned and all records were readable.
- **Test.** `StripeIntegrityTest.DrainPreservesStripesOfALostGroup` is expected to fail. `ReturnedDiskRestoresStripesOfALostGroup`
  is its control without the drain.
