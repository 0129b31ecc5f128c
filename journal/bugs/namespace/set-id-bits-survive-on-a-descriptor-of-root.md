# Set-ID bits survived a write through a descriptor that root had opened

- **Found by** an independent tester of [the set-ID fix](set-id-bits-survive-a-write.md), a model.
- **Symptom.** Root opens a file write-only and passes the descriptor to a user, as a shell redirection before `su` does. Another node
  sets mode 4755. The user's writes never clear the bit.
- **Cause.** The mount refreshed the mode of a write-only file only if a user other than root had opened it.
- **Fix.** It refreshes the mode of every write-only file.
- **Cost.** One background request a second for each such file of root. The limit of ten for a mount covers all users, so these
  files also lengthen the interval of the others.
- **Test.** `test_write_clears_the_set_id_bits_of_another_node[root]`.
