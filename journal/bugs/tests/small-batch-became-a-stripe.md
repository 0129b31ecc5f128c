# A test's inline bytes became a stripe under load

- **Symptom.** `test_read_after_an_accepted_loss_does_not_outrank_a_returned_disk` never saw a healthy cluster, once in CI and once in 45 runs under load.
- **Cause.** It saves 56,000 bytes at once, and assumes that they are inline. A batch of that size becomes a stripe if its commits are slow (S10). The test then blanks three
  of four disks, and sometimes all fragments. Status rightly reports a reference to a missing stripe.
- **Fix.** The test saves 7,000 bytes at a time, below the least size of a stripe. Its assertions are unchanged.
- **Left.** That finding stays after the disks have returned, until the next scrub.
