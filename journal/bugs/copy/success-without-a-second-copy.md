# `verify` and `copy` succeeded without a checked second copy

- **Found by** an independent tester, a model, by making users' mistakes.
- **Symptom.** `cp -r disk/* elsewhere` leaves the top `.seamfs-copy` behind. `verify` then skipped the top directory's files, and printed `verified` if any
  subdirectory had a manifest. `copy SOURCE user@shore:/data` and `s3:/bucket` exited with 0 and made a local directory of that name.
- **Cause.** A file without a manifest counted as foreign even where no manifest showed that. Every unknown location counted as a local path.
- **Fix.** `verify` skips a file only below a directory whose manifest lacks it. A colon before the first slash is refused, as `scp` and `rsync` also give it a meaning.
- **Test.** `test_verify_fails_without_the_manifests_of_the_top_directory` and `test_invalid_arguments`.
- **Left.** A copy into its own source recurses without end if one side is named through a mount, because the check compares locations.
