# Entries of a tree were lost without an error

- **Found by** an independent tester, a model, by reading the code.
- **Symptom.** A restore took the files of a subdirectory without `.seamfs-copy` as plain files, so their holes became zeros. A
  directory that became a link or a file at the source was missing from later restores. Data named `.seamfs-copy` was skipped. Two
  names with one S3 key were uploaded to it concurrently.
- **Cause.** Only files, not directories, were checked against the manifest of their parent. That manifest took the new type of an
  entry before the copy was refused. Names were not checked.
- **Fix.** Each of these is an error for its entry, and the manifest keeps the type of what the copy has.
- **Test.** `test_restore_refuses_a_subdirectory_without_its_manifests`, `test_entry_of_another_type_does_not_hide_the_copy`,
  `test_data_with_the_name_of_the_manifests_is_not_skipped` and `test_names_with_the_same_key_are_refused`.
