# A search could miss a reference that arrived during it

- **Found by** an independent tester of the core, a model, as a lead. Shown with a simulated server, not on real processes.
- **Symptom.** A primary answered that a range had no reference to a stripe, although it had accepted one there meanwhile. Repair
  would then delete the stripe. Only stripes without an intact manifest are searched this way.
- **Cause.** The primary narrowed the range to its one stored chunk, and closed the stripe only after it had waited for that
  chunk's index rows. A flush to another chunk could pass in between.
- **Fix.** It closes the stripe when it narrows the range.
- **Test.** `ReferenceTest.CloseOfSeveralChunksRefusesReferencesWhileItWaitsForTheIndex`, which failed without the fix.
- **Cost.** None.
