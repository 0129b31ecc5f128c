# `backup` replaced the last backup with empty metadata

- **Found by** a tester (a model).
- **Symptom.** After the loss of etcd and of one disk, a periodic `backup` wrote 382 bytes and exited with 0. By reading, a backup above 2 GiB failed with `ENOSPC`.
- **Cause.** An empty store serves once a blank server has reported. `replace_file` took a short write for a full disk.
- **Fix.** The manager refuses a backup without groups, as `recover` does. The write continues until it fails.
- **Tests.** `test_backup_of_a_lost_store_keeps_the_previous_file`, `DurableFileTest.ContinuesAfterAShortWrite`. No backup above 2 GiB was written.
