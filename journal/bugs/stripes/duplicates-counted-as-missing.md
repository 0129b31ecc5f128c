# Status counted stripes with a duplicate as lacking a fragment

- **Found by** a run on 120 machines.
- **Symptom.** Without a fault, `seamfs status` reported 91 of 96 sets as degraded and 83,830 stripes as awaiting repair, with the error "stripe N or its set has changed". No server rebuilt a byte.
- **Cause.** A hedged fragment leaves a duplicate, so its stripe gets a completion task although all its indexes were reported. A late duplicate or last fragment begins another candidate. The tasks fell behind, and every overdue one counted as an incomplete stripe. The error came from idle repair passes, which delete the same duplicates.
- **Measured.** In the simulator, with 4 of 20 servers stalling and deletions held, 64 stripes had a duplicate and none lacked an index. Status counted 64, and now counts 0.
- **Fix.** The coordinator keeps the reported indexes of a stripe until 60 s after its last candidate, for at most 65,536 settled stripes of a set. A stripe with all indexes counts only in a write-once or sealed file, where a duplicate may conflict (M14). Only the error of a stripe that needs repair is reported. The tasks are unchanged, and can still fall behind.
- **Tests.** `UnevenFleetTest.BacklogOfDuplicatesIsNotReportedAsMissingFragments`, `CompletionScanTest`, `RepairScanTest.ReportsAnErrorOnlyForAStripeThatNeedsRepair`.
