# A short failure of a whole disk cost it its log

- **Found by** the simulator, in `--mode beyond`.
- **Symptom.** A disk that failed every read for a moment during its start gave up its log and took a new identity. The groups of
  which it had the last current copy then waited for `accept-loss`.
- **Cause.** Replay takes up to 32 unreadable blocks for [bad sectors](unreadable-sector-at-start.md). The failure ended before that limit.
- **Fix.** Replay reads those blocks again at its end. If one is readable, the store fails to open and gives nothing up.
- **Test.** `LogStoreFaultTest.KeepsItsIdentityIfADiskFailureEndsDuringReplay`.
- **Cost.** One more read of each unreadable block. A sector that fails only sometimes can fail a start.
