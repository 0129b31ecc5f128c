# `sendfile` reports the end of the file at lost bytes

- **Found by** independent testers, both models.
- **Symptom.** After `accept-loss` and before `salvage`, `sendfile` and `copy_file_range` on an older descriptor return 0 at a lost
  offset. After `salvage` of a file with no surviving byte, `shutil.copyfile` makes an empty copy. `pread_wait` times out there.
  `pread` fails with `EIO`, as all of them should.
- **Likely cause.** The kernel ends these copies at its cached size without a request, and the mount lowers that to the surviving
  size. A waiting read treats lost bytes as not yet written.
- **Status.** Open.
- **Test.** `test_sendfile_and_waiting_read_report_an_accepted_loss` is expected to fail.
