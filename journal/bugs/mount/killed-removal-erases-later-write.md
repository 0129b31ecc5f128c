# A killed `unlink` or `rename` removed a file that was saved later

- **Found by** an independent tester of the clients, a model.
- **Symptom.** `rm f` was killed during an outage. The same node then rewrote `f`, with a successful fsync, and `f` disappeared.
- **Cause.** A lookup did not wait for the killed call, so the rewrite opened the inode that was about to lose its name.
- **Fix.** A lookup waits for the killed calls on its directory, and for every killed rename.
- **Test.** `test_killed_removal_spares_a_later_write`, which failed without the fix.
- **Cost.** Those lookups wait until the outage ends.
