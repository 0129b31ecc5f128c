# `verify` and `copy` succeeded without a checked second copy

- **Found by** an independent tester, a model, by making users' mistakes.
- **Symptom.** `cp -r disk/* elsewhere` leaves the top `.seamfs-copy` behind. `verify` then skipped the top directory's files, and printed `verified` if any
  subdirectory had a manifest. `copy SOURCE user@shore:/data` and `s3:/bucket` exited with 0 and made a local directory of that name.
- **Cause.** A file without a manifest counted as foreign even where no manifest showed that. Every unknown location counted as a local path.
- **Fix.** `verify` skips a file only below a directory whose manifest lacks it. A colon before the first slash is refused, as `scp` and `rsync` also give it a meaning.
- **Test.** `test_verify_fails_without_the_manifests_of_the_top_directory` and `test_invalid_arguments`.
- **Also.** A copy into its own source recursed without end if one side was named through a mount, because the check compared locations. The traversal now refuses a
  directory that has the destination's inode number and change time. `test_copy_into_its_source_through_a_mount_fails` covers it.
