# open(O_CREAT) failed with ESTALE

- **Found by** an independent tester of the mount, a model.
- **Symptom.** Two nodes touched a marker file while a third unlinked it. About 3 of 1,000 opens failed with `ESTALE`.
- **Cause.** The kernel repeats a call by path once after `ESTALE`, and both attempts can lose a race. The mount gave `ESTALE` if
  the name appeared between LOOKUP and CREATE, and the manager does if the file is deleted between LOOKUP and OPEN.
- **Fix.** CREATE opens an existing file. The kernel then skips its permission check and `O_TRUNC`, so the mount does both. For
  5 s after any `ESTALE`, a lookup keeps its file open for 5 s, so that the second attempt of `open`, `stat` or any other call finds it.
- **Rejected.** Only declaring the file in the lookup, because the next renewal may withdraw that at once. Keeping every lookup's file
  open, which would cost a declaration for each `stat`.
- **Tests.** `test_open_beside_remote_creation_and_deletion` repeats the race instead of forcing it. The other tests of
  `test_mount_creation.py` cover the permissions and `O_TRUNC`.
- **Cost.** In those 5 s, the space of a deleted file that was looked up returns up to 6 s later.
- **Limit.** CREATE still leaves these to the kernel's retry, and so fails if the race is lost twice: a refusal, a file that is not
  regular, sealed, set-ID or already in this kernel's cache, and `O_TRUNC` of another user's file in a sticky directory.
  `test_open_of_a_set_id_file_beside_remote_deletion` is expected to fail.

CREATE now also handles set-ID files, sealed files and directories itself, and that test passes. The other cases
[remain](../../decisions/revocable-inode-leases.md#what-the-kernel-leaves).
