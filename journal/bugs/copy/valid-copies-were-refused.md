# Valid copies were refused

- **Found by** a tester (a model).
- **Symptom.** A write-once copy refused its survey's header update in every run. An interrupted copy on exFAT did not resume after a remount. `copy FILE -` of a sealed file failed at its end.
- **Cause.** The layout was declared only when the copy was created. exFAT renumbers its inodes. A conversion to stripes raises the versions of chunks, which counted as a change.
- **Fix.** Each pass declares a missing layout before it writes. A copy with another inode number resumes if it has only recorded bytes, zeros and bytes of the source.
  The output's pieces with new versions are read again and compared by their digests.
- **Test.** `test_header_stays_writable_in_a_copy_that_preceded_the_layout`, `test_interrupted_copy_with_another_inode_number` and `test_output_fails_only_if_rewritten_bytes_differ`.
- **Cost.** The renumbered copy is read once more. The output needs 8 bytes of memory for each 16 MiB.
