# A follower kept the same replaced bytes at each retry

Found by a tester (a model).

- **Symptom.** A write-once copy refused a corrected source. Its follower stored 170 MB of protected files in 30 s for a file of 14 MB.
- **Cause.** Bytes are kept before they are overwritten, and the write failed only afterwards.
- **Fix.** The copier first compares the bytes beyond the header of a write-once copy, and fails before it keeps any.
- **Rejected.** Skipping bytes that an earlier attempt has kept. They would have that attempt's time, and `--undo-since` would miss the later replacement.
- **Cost.** One status query for each piece that replaces bytes in a cluster.
- **Test.** `test_refused_overwrite_keeps_no_bytes`.
