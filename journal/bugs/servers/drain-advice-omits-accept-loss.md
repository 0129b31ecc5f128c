# A blocked drain advised deleting an intact file

- **Found by** an independent reviewer of [the fix for retained stripes](drain-after-a-lost-group.md), a model.
- **Symptom.** All nodes crashed, and one of six servers never returned. The second of two drains then waited, and status advised
  deleting an intact file. `accept-loss` ended the wait without a loss.
- **Cause.** A recovery without one disk retains stripes too, and the message omitted the command that releases those.
- **Fix.** The message names it.
- **Test.** `StripeIntegrityTest.PendingDrainDoesNotBlockAcceptLoss` checks the message.
- **Cost.** None.
