# Set-ID bits survive another user's write

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A user has a writable descriptor, root sets mode 4755, and the user writes: the file stays set-UID root. The bits
  also survive the creator's write to a new file of mode 6755, and `truncate` of a path with mode 2666.
- **Cause.** The mount clears the bits only in `OPEN`, and the kernel does not clear them for a direct write.
- **Status.** Open.
- **Test.** `test_write_by_another_user_clears_set_id_bits` is expected to fail.
