# The list of affected files omitted the trash

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** A deleted file lost 92 of 300 records. Neither `seamfs status` nor `accept-loss --dry-run` named it.
- **Cause.** The search walked only the directories.
- **Fix.** It also lists the trash, and marks those paths.
- **Test.** `test_loss_of_partly_overwritten_stripes_is_listed_and_accepted`.
- **Cost.** None.
