# A renamed directory lists as empty

- **Found by** an independent tester of the clients, a model.
- **Symptom.** One node runs `mv out done; mkdir out` while another removes or replaces `out`. The latter lists `done` as empty.
- **Cause.** The request goes by name and removes the new directory. The kernel marks the one that it had looked up as dead.
- **Fix.** The request names the directory that the thread has looked up. For another one the manager answers `ESTALE`, and the kernel repeats the call.
- **Limit.** A manager of 0.2.0 ignores that precondition.
- **Cost.** Two optional fields.
- **Test.** `test_removal_does_not_hide_a_renamed_directory`.
