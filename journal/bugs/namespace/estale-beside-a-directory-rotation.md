# ESTALE while another node rotates a directory

- **Found by** an independent tester of the fix for [a directory that lists as empty](renamed-directory-lists-as-empty.md), a model.
- **Symptom.** One node repeats `mkdir out; mv out done/N`. On a node with unsaved writes, `rmdir out` and a rename onto `out` fail
  with `ESTALE`.
- **Cause.** The manager refuses the call if the name has another directory than at the lookup. The kernel retries only once.
- **Fix.** `rmdir` fails with `ENOENT`, because the name was absent during the call.
- **Status.** Open for a rename, which has no valid error for this case. It changes nothing, and the program can repeat it.
- **Test.** `test_removal_of_a_directory_that_another_node_rotates`, whose `rename` case is expected to fail.

Ended with [revocable inode leases](../../decisions/revocable-inode-leases.md): for the retry, the mount delays its release of the
destination's lease, so the other node's rename waits. The hold ends after 2 s, so a rename whose earlier writes take longer to save
can still fail.
