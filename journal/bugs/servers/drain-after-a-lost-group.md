# A drain left the fragments of a lost group's stripes behind

- **Found by** an independent reviewer of [the fix for lost stripes](drain-after-an-accepted-loss.md), a model. The bug is older than that fix.
- **Symptom.** With 8 servers, `parity_count` 2 and no spare failure domain, the loss of a group's three servers was accepted. A fourth
  was drained and removed. When one of the three returned, 30 of 80 records read as `EIO` until the drained server started again.
- **Cause.** `StripePlanner::plan_action` returned `kKeep` for a stripe with no live bytes and `may_have_lost_references`, without
  checking `needs_leaving_member`.
- **Fix.** Such a stripe blocks the drain as a lost one does, unless the other members have more than k of its fragments.
- **Test.** `StripeIntegrityTest.DrainPreservesStripesOfALostGroup`, which failed without the fix.
- **Cost.** The drain needs more servers or the deletion of the file. It may do so even after one lost disk has returned and all
  records are readable, because the others may have further references. An earlier attempt was abandoned for that reason.
