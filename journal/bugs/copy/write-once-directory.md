# A copy failed in a write-once directory, and a restore lost write-once

- **Found by** the feature's author, and forced by an independent tester, both models.
- **Symptom.** `seamfs copy` into a write-once directory failed with `EPERM`. A restored survey was only protected.
- **Cause.** The manifests inherited write-once, and are overwritten in place. They had no field for it. A copy also got its survey attribute
  after its bytes, so its header could not have followed the source's.
- **Fix.** A directory named `.seamfs-copy` does not inherit write-once. The manifest has `is_write_once`. A new copy that inherits it gets the
  survey attribute first.
- **Test.** `test_copy_follows_a_survey_into_a_write_once_directory` and `test_restore_keeps_write_once`.
