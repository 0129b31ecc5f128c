# The advice of a waiting drain omitted the trash

- **Found by** an independent reviewer of [the previous fix](../servers/drain-after-an-accepted-loss.md), a model. No release has the bug.
- **Symptom.** `seamfs status` advised deleting the file with lost stripes, but the drain still waited after the deletion.
- **Cause.** By default a deleted file moves to the trash and keeps its stripes.
- **Fix.** The message says to purge the file from the trash too.
- **Test.** `StripeIntegrityTest.PendingDrainDoesNotBlockAcceptLoss` checks the message.
- **Cost.** None.
