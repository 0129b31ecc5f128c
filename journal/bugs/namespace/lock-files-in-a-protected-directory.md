# Open MPI's readers left files that nobody could delete

- **Found by** an independent tester, a model.
- **Symptom.** Two ranks opened a file of a protected directory read-only. `line.locktest.0`, `line.locktest.1` and `line-1839398913-353.lock` stayed, and root could not delete them.
- **Cause.** Every new file inherited the protection at its creation.
- **A wrong guess.** Exempting files without data looked sufficient, but the third file has 8 bytes, the shared file pointer. A SQLite journal has data too.
- **Fix.** An inherited protection allows two deletions, both into the trash, unless the file is reserved or sealed: of an empty file that no other process has open, and of
  an [auxiliary file](../../decisions/restore-one-state.md) by its creator. Exempting every deletion by the creator would not protect a script's results from its own cleanup.
- **Limits.** The client states that the file is empty, so a file that is opened, written and closed between that check and the deletion goes to the trash. The auxiliary files of a process
  that has crashed, and files from 0.3.0, need `unprotect`.
- **Tests.** `test_program_removes_its_auxiliary_files_from_protected_directory` and `test_other_files_keep_their_inherited_protection`.
- **Cost.** A refused `unlink` makes a lookup and a size query.
