# `copy` exited with 0 for an incomplete destination

- **Found by** a tester (a model).
- **Symptom.** A stopping follower left a sealed survey unsealed or without its S3 object, or on a disk that had been exchanged. A file that was renamed during the listing was under neither name.
  The interrupted copy of a renamed file stayed, and only `verify` failed.
- **Cause.** Exit status 0 meant that no step had failed. The follower's last round made one pass and trusted its memory, and nothing listed the source again.
- **Fix.** Every run ends with `run_to_completion()`, which forgets earlier rounds. It repeats until a round finds each copy in place and no directory changes during it, and then checks the copies of deleted entries.
  A running follower probes four copies in each round. `verify` fails for a copy whose run had more to do.
- **Test.** `test_copy_completion.py` and `test_copy_model.py`.
- **Cost.** A second listing, with a `stat` and a read of the manifest for each file. A repeated run also reads the segment records.

## Regression: a renamed file stayed unfinished

- **Found by** a tester (a model). After "update the header, then rename", the follower, each later `copy` and `verify` failed.
- **Cause.** A pass that replaces bytes leaves the copy unfinished, and only the next round confirmed it, by its name.
- **Fix.** The same round runs a second pass on the open file. A file that is overwritten during both passes and then renamed is still a known issue.
- **Test.** `test_follower_finishes_a_file_that_is_renamed_after_an_overwrite`.
- **Cost.** One more pass in each round that replaces bytes.
