# `accept-loss` never completed for a lost stripe with dead bytes

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After three of six servers were removed, the command said for ever that the set was still being repaired.
- **Cause.** Repair first tries to rewrite the live bytes of such a stripe. That read took the removed members for absent ones, so the
  task failed and was repeated instead of reporting the loss.
- **Fix.** For a rewrite, a member that is down and out has no fragment. Clients still wait for it.
- **Rejected.** Reporting a loss after any failed rewrite: a brief outage of a running holder would then look like one.
- **Test.** `test_loss_of_partly_overwritten_stripes_is_listed_and_accepted`. The tester's version of it failed without the fix.
- **Cost.** None.
