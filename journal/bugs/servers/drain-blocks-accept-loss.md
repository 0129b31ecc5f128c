# A pending drain blocked `accept-loss`

- **Found by** an independent reviewer of [the previous fix](../servers/drain-after-an-accepted-loss.md), a model. No release has the bug.
- **Symptom.** While a drain waited for a destination for fragments of lost stripes, `accept-loss` failed with "still being repaired",
  and reads of the lost bytes waited, until `drain --cancel`.
- **Cause.** The coordinator kept the draining member in the set by never reporting `is_complete`, which `accept-loss` also requires.
- **Fix.** Such a pass is complete and keeps `last_error`. While that is set, the manager removes only members that are both out and
  down, and lists the set as degraded.
- **Test.** `StripeIntegrityTest.PendingDrainDoesNotBlockAcceptLoss`, which failed without the fix.
- **Cost.** A manager of an earlier release ignores `last_error`. If it leads during an upgrade, it completes such a drain, as that release did.
