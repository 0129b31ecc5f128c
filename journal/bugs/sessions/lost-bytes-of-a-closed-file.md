# A loss of refused bytes was forgotten

- **Found by** an independent tester of the clients, a model.
- **Symptom.** `close` failed with `ENOSPC`, and the client kept the bytes. It lost them later, while it was absent. An `fsync` after
  reopening succeeded, which is documented to mean that every byte is saved. `seamfs_disconnect_checked` succeeded too.
- **Cause.** Only open handles recorded a loss, and they end with their session. Disconnect looked only at open files.
- **Fix.** Once a sync of a file has returned `ENOSPC`, a loss of its unsaved bytes goes to `UnreportedLosses`, which outlives
  sessions. Each `fsync`, and `close` of a writable handle, reports it until the node has saved or truncated the lost ranges. A process that writes after its own report gets no further one.
  Disconnect and `sync_all_files` report it, and
  also the bytes of closed files that still wait.
- **Failed attempt.** The first fix reported the loss once, as Linux does. `touch` or `sync FILE` then took the report from the
  writer. An independent reviewer, a model, found that.
- **Second failed attempt.** Any write after any report ended the loss, even a write that failed. After another program's report,
  a writer that wrote before its `fsync` got none.
- **Rejected.** Failing for every process until the lost ranges are rewritten: a writer that knows of the loss could not continue. Passing the loss to the next open: `cat` would fail, and take the report from the writer. Reporting bytes that a
  truncation or deletion has dropped: the file is the same as if they had been saved.
- **Test.** `test_fsync_reports_lost_bytes_of_a_closed_file`, and `RefusedFlushTest.SyncAfterReopening*` and `DisconnectReports*`,
  which failed without the fix. So did `WriteAfterAnotherProgramsReportKeepsTheLoss`. The simulator's checker permits this `EIO` only while
  the node has neither replaced nor truncated the bytes.
- **Cost.** Each new process on that node gets the error, `touch` included, until the node repairs the file or its client restarts.
  It does not notice a repair by another node.
