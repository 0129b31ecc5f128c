# Make gather_saved wait if timeout is None

- Found by: an independent tester, a model.
- Symptom and cause: `timeout=None` selected the plain batch read, which reported holes as saved.
- Fix and cost: one waiting batch, then `pread_wait` for each missing row in turn.
- Test: `test_gather_saved_without_timeout_waits_for_holes`.
