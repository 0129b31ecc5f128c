# An untraced append to a wholly lost file starts at offset 1

- **Found by** an independent tester of [the sendfile fix](sendfile-after-an-accepted-loss.md), a model.
- **Symptom.** A salvaged file has no surviving byte. On a mount that cannot see its caller, a write with `RWF_APPEND` lands at offset 1,
  and byte 0 reads as `EIO`. It landed at offset 0 before that fix. A traced append fails with `EIO`.
- **Cause.** The mount keeps the kernel's size at 1, and such a request equals a positioned write at that size.
- **Status.** Open, with no attempt.
- **Test.** `test_untraced_append_to_a_wholly_lost_file_leaves_no_hole` is expected to fail.

**Ended.** The size in the kernel is [now 2^62](sendfile-after-an-accepted-loss.md), where no positioned write can start, so such a write fails with `EIO`.
Failing every write until a truncate was rejected, because rewriting lost records is the documented repair. An untraced `ftruncate` to the surviving size no longer looks like
a rollback, so the test for the program name `truncate` is gone. The test passes.
