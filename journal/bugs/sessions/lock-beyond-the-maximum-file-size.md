# A lock beyond the maximum file size fails

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A lock at offset 2^63 - 2 fails with `EINVAL`. A local file system grants it.
- **Cause.** Lock ranges end at the maximum file size of 2^62, which also stands for "up to the end of the file".
- **Open.** Mapping higher offsets to lower ones would let one unlock release another lock, and a wider range changes the protocol.
  Neither was tried.
- **Test.** `test_lock_beyond_the_maximum_file_size` is expected to fail.
