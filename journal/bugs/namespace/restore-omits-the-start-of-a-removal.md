# `trash restore` returned 4 of 300 files and exited with 0

- **Found by** a tester (a model).
- **Symptom.** A job created files in the tree while `rm -r` ran. The restore returned only the files that were deleted after the job's last creation.
- **Cause.** The default was one moment at which all selected files coexisted, and no such moment covers that removal.
- **Fix.** Each process of the last series gets all its consecutive deletions undone. They end at a pause, a repeated path, or a file that this process has created itself, which a trash entry now records.
  If files of other processes adjoin the selection without a pause, as with `find -exec rm`, the command exits with 1 and says so.
- **Rejected.** Joining the deletions of all processes: two removals of a rebuilt directory within 10 s would be mixed.
- **Tests.** `TreeStateTest.Removal*`, `test_removal_beside_a_job_is_restored_completely`, `test_restore_fails_if_it_may_omit_a_part_of_the_removal`.
- **Cost.** The result is the tree without the removal, which need not be a state that it had. `--time` still gives one.

## Regression: a file that a directory had replaced

- **Found by** a tester (a model), before a release.
- **Symptom.** A process deleted the file `out`, a job created `out/0`, and the process deleted the tree. The restore returned the old file, and failed for the others with `ENOTDIR`.
- **Cause.** Only equal paths counted as a conflict, not an ancestor or a descendant.
- **Fix.** `FilePathSet` tests all three. It also replaces the same comparison for entries without an origin, replaced files and the count of omitted files.
- **Tests.** `TreeStateTest.RemovalOmitsAnEarlier*` and `EntriesWithoutOriginYieldNoFileBelowAnother`.

## A journal with an unusual name undid a commit

- **Found by** a review by a model.
- **Cause.** Journals were recognized by their suffixes alone.
- **Fix.** The manager records every file's creator, and whether that deleted it with another file of the directory open for writing. A restore lists such files and refuses until `--journals` decides.
  Entries of 0.3.0 have no record, so SQLite's suffixes count there.
- **Rejected.** Refusing for every file that its creator deleted: that is every script that removes its own results.
- **Test.** `test_journal_with_an_unusual_name_is_not_restored_unasked`.
- **Cost.** About 8 bytes in each inode. A creator's `unlink` reads the inodes of its up to 256 open files. A script with its log in the directory gets a needless refusal.
