# `seamfs_lstat` refused a link with a trailing slash

- **Found by** an independent tester of the clients, a model.
- **Symptom.** It returned `ENOTDIR` for `link/`, where Linux describes the directory.
- **Cause.** The last component was never followed.
- **Fix.** A trailing slash follows it.
- **Test.** `test_lstat_follows_a_link_before_a_trailing_slash`, which failed without the fix.
- **Cost.** None.
