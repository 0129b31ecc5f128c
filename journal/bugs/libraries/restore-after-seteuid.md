# Restore checks the user of the connection

- **Found by** an independent tester of the clients, a model.
- **Symptom.** After `seteuid`, a process restores a file that root has deleted.
- **Cause.** The request carried the user ID from `seamfs_connect`.
- **Fix.** Restores, purges, changes of protection and truncates carry the effective user.
- **Test.** `test_restore_checks_the_effective_user`.
- **Cost.** None on the data path.
