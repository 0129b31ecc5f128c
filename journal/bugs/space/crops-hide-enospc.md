# Small overwrites blocked other writers on a full cluster

- **Found by** an independent tester of the core, a model.
- **Symptom.** One node overwrote 240 bytes twice a second. Another node's fsync and unlink then waited without limit instead of
  getting `ENOSPC`.
- **Cause.** Writers wait while collection is about to return space, and every overwrite renewed that state although it freed
  nothing.
- **Fix.** A series of overwrites renews it for 20 s. Only a deleted stripe or a pause starts a new series.
- **Test.** `CropsThatFreeNothingEndTheReclamation`, which failed without the fix.
- **Cost.** During such a series a large overwrite can get `ENOSPC` before its first stripe is collected. Its bytes are kept.
