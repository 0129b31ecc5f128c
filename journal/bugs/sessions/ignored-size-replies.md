# ESTALE while the kernel ignored every smaller size

- **Found by** CI: `test_calls_match_model[untraced_mounts-truncation-1]` once failed with `ESTALE` under TSan and load.
- **Cause.** After another node's truncate, the mount repeats a lookup until the kernel applies the smaller size, and gave up
  after 2 s. `fuse_change_attributes_i` ignores a reply while `FUSE_I_SIZE_UNSTABLE` is set, which is throughout a truncate. That seed
  repeats a failing asynchronous write, which the kernel undoes by a truncate. The mount refuses that truncate, so its reply sets no size
  either. Under TSan the flag was almost always set: counters showed many series that reached 2 s with 20 to 50 ignored replies.
  A truncate that waits for the managers had the same effect on `fstat` and locks every time.
- **Wrong guess.** The two latest changes of sizes and truncates. The limit is older than both.
- **Fix.** After three ignored replies the mount takes the inode lock with its `removexattr`, and repeats the lookup before it answers
  that request. A call whose replies are ignored also waits without limit, unless its process is killed.
- **Tests.** `test_call_on_a_truncated_file_outlasts_a_blocked_truncate` forces the ignored replies.
  `test_read_ends_at_another_nodes_truncate_beside_failing_writes` repeats the race.
- **Cost.** Writes to the file on that node pause for a few lookups.
- **Limit.** A page read still fails after 10 s, because the truncate may be waiting for its locked page.
