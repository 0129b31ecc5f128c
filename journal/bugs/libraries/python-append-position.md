# Python: the position in mode a

- Found by: an independent tester, a model.
- Symptom: a rollback to the first `tell()` erased the file.
- Cause: the position started at 0 in every mode.
- Fix and cost: mode `a` starts at the size, for one more size query. As in `io.FileIO`, an empty write keeps the
  position, and a closed file refuses `seek`, `tell` and the mode queries.
- Test: `test_file_matches_builtin_file`.
