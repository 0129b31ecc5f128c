# Another file overwrote the copy of a sealed survey

- **Found by** a tester (a model).
- **Symptom.** The next survey of that name, or another cluster's, replaced the copy with exit status 0. `--undo-since` returned 150 records for 100, and filled a missing one from the other survey.
  In a cluster, a deleted hard link got the bytes of an unrelated file. On exFAT, `Raw` and `raw` merged.
- **Cause.** An equal path counted as the same file, and a directory recorded no source. Undoing laid the kept bytes over whatever the copy had by then.
- **Fix.** See [the decision](../../decisions/copy-identity.md). A truncate, an `unseal` and a replacement now keep the size, the holes and the attributes too.
- **Test.** `test_copy_identity.py` and `test_copy_model.py`.
- **Cost.** After a restore or `recover`, the first run reads the source twice. A pass that replaces bytes writes one more document.
- **Failed attempts.** A directory first took the identity of any other with equal attributes. A refused run of a second cluster thus made its next `chmod` valid.
  An earlier size that ends within a block made the present block fail its checksum, until the undone file read whole blocks.
