# An append landed on a lost record

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After `accept-loss`, `stat` failed, but an append succeeded at the offset of a lost record. `seamfs holes` then called that record complete.
- **Cause.** The append used a size that was only a lower bound.
- **Fix.** It fails with `EIO` until a truncate has set the size.
- **Failed attempt.** Failing only until `seamfs salvage`, after which the size is still a lower bound.
- **Test.** `DiskLossTest.AppendFailsWhileTheSizeIsHidden`.
- **Cost.** Appends need a truncate after a loss.
