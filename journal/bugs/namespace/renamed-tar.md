# GNU tar under another name

- **Found by** an independent tester of the mount, a model.
- **Symptom.** `gnutar -cS`, a link to GNU tar, exited with 0 and wrote an archive that `tar -t` rejected.
- **Cause.** GNU tar [needs holes of whole 512-byte blocks](../../decisions/sparse-copies.md). The mount recognized it only by the names `tar` and `gtar`.
- **Fix.** The mount also follows `/proc/TID/exe`, and searches the executable's mapped segments of up to 2 MiB for `TAR_OPTIONS`.
  It reads them from the caller's memory, because the executable may be on this mount.
- **Rejected.** Whole blocks for every caller, with which `cp` would fill parts of missing records.
- **Test.** `test_renamed_tar_writes_a_valid_sparse_archive`, with a link and with a copy.
- **Cost.** Each `SEEK_DATA` or `SEEK_HOLE` of another program reads its mappings and those segments.
- **Limit.** A mount that may not trace the caller recognizes a link, but not a renamed copy. `--hole-detection=raw` avoids the seeks.
  `test_untraced_copy_of_tar_writes_a_valid_archive` is expected to fail.

**Ended.** Every caller gets holes of whole 512-byte blocks, and the detection is deleted. A copy by `cp` now has up to 1,022 zeros in each missing record,
which stays partial and is still reported. The test passes.
