# lseek and fstat needed the managers

- **Found by** an independent tester of the mount, a model.
- **Symptom.** Another node had shortened an open file, the managers were paused, and a `mkdir` in the root directory was blocked.
  `lseek` on the file failed with `ESTALE`, and `fstat` waited for the managers.
- **Cause.** The mount lowers the kernel's size by a lookup of a secret name in its root, and `mkdir` held the root's lock.
- **Fix.** The names are in a secret directory whose entry never expires. The mount looks it up when it starts, and again
  when the kernel forgets it. A walk through a cached entry takes no lock of its parent.
- **Rejected.** An open descriptor of that directory, which would make every unmount fail with `EBUSY`.
- **Test.** `test_size_of_a_truncated_file_needs_no_lock_of_the_root`.
- **Cost.** One lookup at the start.
- **Limit.** The old behaviour remains if the kernel evicts the entry while the root's lock is held.
