# A loss of refused bytes was forgotten

- **Found by** an independent tester of the clients, a model.
- **Symptom.** `close` failed with `ENOSPC`, and the client kept the bytes. It lost them later, while it was absent. An `fsync` after
  reopening succeeded, which is documented to mean that every byte is saved. `seamfs_disconnect_checked` succeeded too.
- **Cause.** Only open handles recorded a loss, and they end with their session. Disconnect looked only at open files.
- **Fix.** Once a sync of a file has returned `ENOSPC`, a loss of its unsaved bytes goes to `UnreportedLosses`, which outlives
  sessions. Each `fsync`, and `close` of a writable handle, reports it until the node writes to the file again. Disconnect and `sync_all_files` report it, and
  also the bytes of closed files that still wait.
- **Failed attempt.** The first fix reported the loss once, as Linux does. `touch` or `sync FILE` then took the report from the
  writer. An independent reviewer, a model, found that.
- **Rejected.** Failing until the lost ranges are rewritten: a log could never be appended to again on that node. Passing the loss to the next open: `cat` would fail, and take the report from the writer. Reporting bytes that a
  truncation or deletion has dropped: the file is the same as if they had been saved.
- **Test.** `test_fsync_reports_lost_bytes_of_a_closed_file`, and `RefusedFlushTest.SyncAfterReopening*` and `DisconnectReports*`,
  which failed without the fix. The simulator's checker now permits this `EIO`.
- **Cost.** A loss can be reported several times, and `touch` fails until the file is written.
- **Limit.** If another program gets a report, a writer that then writes more before its `fsync` gets none.
