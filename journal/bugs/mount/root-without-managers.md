# `fstat` waits for a manager in a mount of a subdirectory

- **Found by** an independent tester, who searched the client for uses of `kRootInode` after [authorizations](../../decisions/authorizations.md) were added.
- **Symptom.** After another node's truncate, `fstat` of an open file blocked while the managers were absent, and `lseek` failed with `ESTALE` (P10).
- **Cause.** A mount lowers a size through a lookup in its root, and so needs that inode without a manager. The client kept only the file system's root.
  A restricted certificate lacked that too if `/` had an extended attribute: the reply had no lease, so nothing was cached.
- **Fix.** The client also keeps the mount's root. A directory whose attributes were removed from a reply gets a lease of level `NONE`.
- **Test.** `test_fstat_sees_a_truncate_without_managers` in `test_authorizations.py`.
