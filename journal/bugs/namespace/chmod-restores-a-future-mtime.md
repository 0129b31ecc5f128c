# chmod restores a replaced mtime

- **Found by** an independent tester of the clients, a model.
- **Symptom.** `utimens` sets a future time, and a write replaces it. A `chmod` after that time brings it back.
- **Cause.** The client recognizes a future time by comparing it with `ctime`, which `chmod` raises.
- **Fix.** The inode records the future time in a new optional field.
- **Test.** `test_chmod_keeps_the_time_of_a_write_that_replaced_a_future_time`.
- **Cost.** One optional field in the inode record.
