# fsspec's `mv` removed files that it had not copied

- **Found by** an independent tester, a model, by making users' mistakes.
- **Symptom.** `mv("a", "a/b", recursive=True)` returned normally and left no file. `mv("l[1]", "d/")` copied `l1` and removed `l[1]`. The files went to the trash.
  `cat_file(path, 5, 2)` returned the rest of the file.
- **Cause.** Into a directory, the driver used the base class's `mv`, which copies and then removes. The copy took the name for a pattern and the removal did not,
  and the removal included a destination inside the source. Such a move also dropped holes and attributes.
- **Fix.** Every move is a rename, which refuses a directory's move into itself. Two sources with one destination are refused. `cat_file` slices as Python does.
- **Test.** `test_move_keeps_every_file` and `test_cat_file_returns_a_slice`.
