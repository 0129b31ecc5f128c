# getcwd fails in a directory that was moved from a busy parent

- **Found by** an independent tester of the fix for [`ESTALE` after a move](estale-after-a-directory-move.md), a model.
- **Symptom.** Another node moves a working directory while four programs create files in its old parent. `getcwd` then fails with
  `ENOENT`, and relative paths wait for 2 s.
- **Cause.** With that fix, a refresh of the directory's attributes also looked up the old path, which unhashes the dentry, and then
  retried the move.
- **Fix.** The refresh makes one attempt, as before.
- **Limit.** Both symptoms remain after a lookup of the new path, while the old parent stays locked.
- **Test.** `test_getcwd_in_a_directory_that_was_moved_from_a_busy_parent`.
- **Cost.** None.
