# `--undo-since` returned wrong bytes

- **Found by** an independent tester, a model, by reading the code.
- **Symptom.** With exit status 0, the restored file lacked all records that were appended after the mistake, kept a mistake that was
  made during a run, had the mistaken bytes where one run had replaced a range twice, or lacked the holes at its end.
- **Cause.** The size came only from the passes that had replaced bytes. Replaced ranges had the time at which their pass began, and so
  no order within it.
- **Fix.** Each range has its own time, a truncate always leaves a marker, and the size is at least the copy's.
- **Test.** The four `test_undo_*` in `tests/cluster/test_copy.py`, which failed without the fix.

## After a hard link was deleted

- **Found by** a tester (a model). In a cluster, the remaining name came back with its newest bytes, and exit status 0.
- **Cause.** That name was copied anew, and the replaced bytes stayed with the deleted one.
- **Fix.** A remaining link takes over the copy with `replaced/`, and the deleted name becomes a link to it.
- **Rejected.** Giving the new copy the old history, which lacks the bytes that changed between the two.
- **Test.** `test_history_follows_a_hard_link`. `test_changes_of_hard_links_are_copied` had expected the deleted name to keep its bytes, and now expects them from `--undo-since`.
- **Cost.** A run that moves a copy reads the status of every copied file once. It no longer sends the file again.
