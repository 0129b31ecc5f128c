# A restore left old files beside new ones, or omitted long paths

- **Found by** a tester (a model).
- **Symptom.** After a deletion and two replacements, as by `rsync --delete`, `trash restore` returned the deleted file beside the new ones and exited with 0. By reading, it also omitted paths above 4,000 bytes.
- **Cause.** The command dropped the replaced files before it checked for paths in use, which a test asserted. The entry of a long path starts with `<inode N>`, so no prefix selects it.
- **Fix.** Deletions still select the time, but the state includes the replaced files, so the command refuses. Entries with long paths are recognized by their ancestors and named in an error.
- **Tests.** `test_later_replacement_does_not_hide_a_deletion`, `test_file_with_a_long_path_is_named_instead_of_being_omitted`.
- **Cost.** A directory in which a job keeps replacing a file can be restored only with `--to` or file by file. A restore or purge of a directory lists the trash twice.
