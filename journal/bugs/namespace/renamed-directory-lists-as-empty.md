# A renamed directory lists as empty

- **Found by** an independent tester of the clients, a model.
- **Symptom.** One node runs `mv out done; mkdir out` while another removes or replaces `out`. The latter lists `done` as empty.
- **Cause.** The request goes by name and removes the new directory. The kernel marks the one that it had looked up as dead.
- **Fix.** The request carries the expected inode, and the manager refuses it if that directory has another name. This also holds for a
  rename whose destination is absent by then, which an independent tester of the fix found.
- **Cost.** A rename onto a directory [can fail with `ESTALE`](estale-beside-a-directory-rotation.md).
- **Test.** `test_removal_does_not_hide_a_renamed_directory`.
