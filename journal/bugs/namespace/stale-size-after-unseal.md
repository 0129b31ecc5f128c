# A descriptor that was opened during a seal missed later growth

- **Found by** an independent tester of the mount, a model.
- **Symptom.** After an unseal, a `chmod` on the reader's node and another node's synced write, `pread` ended at the old size.
- **Cause.** The mount raises no size until a request under the inode lock has shown that the kernel applied the reply to `chmod`.
  Such a descriptor reads through the page cache, and its `read` sends the same GETATTR as `SEEK_END`. The mount
  therefore neither took it as that proof nor asked for the lock, which the caller might hold.
- **Fix.** The mount reads the caller's system call. `lseek` counts as the proof. For any other call it asks for the lock, as for `fstat`.
- **Test.** `test_read_sees_growth_after_unseal`.
- **Cost.** None while the file is sealed. Afterwards each such `read` reads `/proc`, and a `SEEK_END` that the mount cannot inspect
  can wait 4 s for its own lock.
