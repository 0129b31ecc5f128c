# `holes` called a file complete whose stripes were collected

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After a group continued from an old copy, `holes --records` exited with 0 although every record read as `EIO`.
- **Cause.** The old copy referred to stripes that had been overwritten and collected. `holes` read the records only after a loss in a stripe set.
- **Fix.** It also reads them if the file has an accepted loss. `seal --check` already fails for such a file.
- **Test.** `test_holes_lists_the_collected_stripe_of_an_old_copy`. Two earlier versions passed without the fix: one with a corrupt
  extent, and one with 7 servers instead of 10, probably because the stripe set then had a loss too.
- **Cost.** `holes` reads all of such a file.
