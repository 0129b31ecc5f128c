# Make a concurrent Python close wait for the first

- Found by: an independent tester, a model.
- Symptom and cause: a second `close()` saw the closed flag and returned before the data was saved.
- Fix and cost: it waits on a lock that the first holds, and raises the same error.
- Test: `test_concurrent_close_waits_and_reports_error`.
