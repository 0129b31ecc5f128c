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

## The same through a mount

- **Found by** a tester (a model). Clusters that are set up alike have the same inode numbers, and a mount has no birth time, so the identities were equal.
- **Fix.** Such an identity counts only with the same origin, or if the file continues the copy. A mount now [names its installation](mount-hides-seal-and-installation.md).
- **Test.** `test_equal_inode_number_in_another_cluster`.

## Regression: a restored tree was refused

- **Found by** a tester (a model). After a restore and the deletion of one file, a `protect` of the directory stopped the copy of its tree.
- **Cause.** Only a directory with all names of the copy could take over its identity.
- **Fix.** The manifest that a restore leaves in the cluster names the original directory, which proves the relation.
- **Rejected.** Any common name as the proof. A second source's own entries are common names in its next run.
- **Test.** `test_restored_tree_without_one_file_continues_its_copy`.
- **Cost.** One more document is read for a directory whose identity differs.
