# ESTALE while another node rotates a directory

- **Found by** an independent tester of the fix for [a directory that lists as empty](renamed-directory-lists-as-empty.md), a model.
- **Symptom.** One node repeats `mkdir out; mv out done/N`. On a node with unsaved writes, `rmdir out` and a rename onto `out` fail
  with `ESTALE`.
- **Cause.** The manager refuses the call if the name has another directory than at the lookup. The kernel retries only once.
- **Fix.** `rmdir` fails with `ENOENT`, because the name was absent during the call.
- **Test.** `test_removal_of_a_directory_that_another_node_rotates`.

A rename has no valid error for this case. That ended with [revocable inode leases](../../decisions/revocable-inode-leases.md): for the retry, the mount delays its release of the
destination's lease, so the other node's rename waits. The hold ends after 2 s.

That left a failure on loaded machines: the retry saved the node's newer writes during the hold, which could take longer. Now the retry's lookup saves them
before it takes the hold, and the rename does not flush again. A second lookup of the same retry also releases the first one's hold, which would deny it the lease.
With servers that stall for 2.3 s at a time, 2 of 3 renames failed before (`test_rename_onto_a_rotated_directory_waits_for_slow_flushes`).
A stall of 2 s in the mount or the manager still ends the hold, because other nodes must not wait without a bound. Callers outside the PID namespace still flush twice.
