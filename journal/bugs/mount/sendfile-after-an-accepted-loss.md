# `sendfile` reports the end of the file at lost bytes

- **Found by** independent testers, both models.
- **Symptom.** After `accept-loss` and before `salvage`, `sendfile` and `copy_file_range` on an older descriptor return 0 at a lost
  offset. After `salvage` of a file with no surviving byte, `shutil.copyfile` makes an empty copy. `pread_wait` times out there.
  `pread` fails with `EIO`.
- **Cause.** The kernel ends these copies at its cached size without a request, and the mount lowers that to the surviving
  size. A waiting read treats lost bytes as not yet written.
- **Fix.** The mount does not lower the kernel's size before `salvage`, and keeps it above 0 afterwards. `stat` still gives the lower bound.
  `pread_wait` is unchanged: R8 promises that it waits, and `EIO` would stop the readers of a survey that goes on writing.
- **Cost.** `SEEK_END` in a salvaged file without bytes fails with `EIO`.
- **Limit.** A copy that starts at or beyond the kernel's size still returns 0. A larger size would break `SEEK_END` in every salvaged file.
- **Test.** `test_sendfile_reports_an_accepted_loss`.
  `test_sendfile_at_the_surviving_size_reports_an_accepted_loss` is expected to fail.

**Ended.** While the end may be lost, the kernel has the size 2^62, so a copy at any offset sends a READ. `stat` still gives the lower bound.
The price is the one rejected above: `SEEK_END` fails with `EIO` until a truncate. It used to return a lower bound as if it were the end. A sealed file in that
state bypasses the page cache, because its cached reads send the same GETATTR as `SEEK_END`.
