# A copy kept the old bytes of a mapped source

Found by a tester (a model).

- **Symptom.** A program stored to a shared mapping after a copy. Later runs sent nothing and exited with 0.
- **Cause.** The token of a local file is its size and times. Linux sets the times at a page fault, and a dirty page has none.
- **Fix.** `fdatasync` of the source before the first read write-protects its pages. tmpfs has no write-back, so its tokens are valid only within one process.
  A file with whole-second times is read only once they are 2 s old. The token's form changed, so each local source is compared once more.
- **Rejected.** Detecting writers with `F_SETLEASE`. On tmpfs, a mapping that is created after the copy and read first changes no time either.
- **Cost.** One `fdatasync` for each changed local file. Each run reads a source on tmpfs again.
- **Test.** `test_store_to_a_mapped_source_is_copied`.
