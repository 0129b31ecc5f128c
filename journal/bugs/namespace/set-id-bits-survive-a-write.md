# Set-ID bits survive another user's write

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A user has a writable descriptor, root sets mode 4755, and the user writes: the file stays set-UID root. The bits
  also survive the creator's write to a new file of mode 6755, and `truncate` of a path with mode 2666.
- **Cause.** The mount clears the bits only in `OPEN`, and the kernel does not clear them for a direct write.
- **Failed attempt.** A write asked a manager for the mode once a second. Writers then depended on the managers.
- **Fix.** The mount records the set-ID bits of each mode that it sees. Only then does a write, copy, truncate or `fallocate` by a user
  other than root ask a manager. It waits for at most 5 s, and the removal stays queued. A background thread finds other nodes' changes.
- **Cost.** One background request a second for each file that such a user has open write-only, and at most ten for a mount.
- **Limits.** Another node's `chmod` counts from the next refresh. The library clears the bits only when it opens a file.
- **Tests.** `test_write_by_another_user_clears_set_id_bits`, `test_write_by_the_creator_clears_set_id_bits`,
  `test_truncate_by_path_clears_the_set_gid_bit`, `test_write_clears_the_set_id_bits_of_another_node` and
  `test_set_id_file_is_writable_without_managers`.
  `test_write_through_an_older_handle_clears_set_id_bits` is expected to fail.

Ended by [revocable inode leases](../../decisions/revocable-inode-leases.md): setting a bit revokes the writers' leases, and the
library checks before each change too.
