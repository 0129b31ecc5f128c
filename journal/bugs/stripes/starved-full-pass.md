# Passes that skip files postponed the pass that reads all rows

- **Found by** a tester, a model, who read the code behind "at least once an hour".
- **Symptom.** None observed. A fragment whose index row is lost leaves its file's digest unchanged, and would have stayed missing.
- **Cause.** Only a repaired set ran the full pass, an hour after its last pass of any kind. Hourly restarts, or one stripe that could not be repaired, postponed it without end.
- **Fix.** The hour counts from the last full pass, and any pass that begins later skips no file.
- **Tests.** `FullPassTest`.
