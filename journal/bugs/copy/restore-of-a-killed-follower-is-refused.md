# The restore of a killed follower's copy was refused as another file

- **Found by** a tester (a model), as a regression of the restore without `--salvage`.
- **Symptom.** After a plain copy back, `copy` refused the restored file and advised deleting the copy, which alone had the records of the interrupted pass.
- **Cause.** The restore returns the last saved size, but the proof of continuation required every recorded byte.
- **Fix.** A source that has every byte of the last saved state continues the copy. The rest is kept as after a truncate, and the command prints the `--undo-since` option that returns it.
  The refusal of any other source says that an interrupted copy needs `--salvage`.
- **Rejected.** Restoring every recorded byte: the segments of a pass finish in any order, so a file without holes could get one, with exit status 0.
- **Limit.** The copy is still refused with `--discard-replaced`, and if the saved state is empty, because every file would continue that.
- **Test.** `test_restore_of_a_killed_follower_continues_its_copy`.
