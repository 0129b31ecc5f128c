# A loss of refused bytes was forgotten

- **Found by** an independent tester of the clients, a model.
- **Symptom.** `close` failed with `ENOSPC`, and the client kept the bytes. It lost them later, while it was absent. An `fsync` after
  reopening succeeded, which is documented to mean that every byte is saved. `seamfs_disconnect_checked` succeeded too.
- **Cause.** Only open handles recorded a loss, and they end with their session. Disconnect looked only at open files.
- **Fix.** Once a sync of a file has returned `ENOSPC`, a loss of its unsaved bytes goes to `UnreportedLosses`, which outlives
  sessions. The next `fsync`, or `close` of a writable handle, takes it from there. Disconnect and `sync_all_files` report it, and
  also the bytes of closed files that still wait.
- **Rejected.** Passing the loss to the next open: `cat` would fail, and take the report from the writer. Reporting bytes that a
  truncation or deletion has dropped: the file is the same as if they had been saved.
- **Test.** `test_fsync_reports_lost_bytes_of_a_closed_file`, and `RefusedFlushTest.SyncAfterReopening*` and `DisconnectReports*`,
  which failed without the fix. The simulator's checker now permits this `EIO`.
- **Cost.** A loss can be reported twice: by the handle that was open, and by the next one.
