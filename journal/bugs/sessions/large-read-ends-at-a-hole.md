# A large read ended before an accepted write

- **Found by** an independent tester of the clients, a model.
- **Symptom.** With five writers, one `pread` of a hole of several MiB and the unsaved record behind it returned nothing, in 79 to 100 of 100 calls.
- **Cause.** The kernel and the library split a read. The first piece took the end of the file from a size without unsaved writes, and ended the call.
- **Fix.** After a short piece, a coherent extent listing has the rest of the call saved. If it finds bytes, the piece is read again.
  The mount takes the length from the caller's `read` or `pread`, and otherwise assumes 2 GiB.
- **Rejected.** A size query that flushes all writers, which every reader at the end of a survey would send.
- **Test.** `test_large_read_sees_an_unsaved_record_behind_a_hole`.
- **Cost.** A split read that reaches the end of the file sends one listing to each group of its rest. So does a mount's read above 512 KiB of unknown
  length, which then also waits for the writers of the next 2 GiB. Each short read of a mount inspects its caller.
- **Limit.** A read into more than 63 buffers can have smaller pieces. With `O_DIRECT`, io_uring or an untraced caller, the mount takes those for whole calls.
- **Python.** `read()` without a size makes one call per 4 MiB, and ended at the first empty one. It now calls `seamfs_seek_data` for the rest of the file, and
  reads again if that finds bytes. This costs 11 listings per group: a file of 4 bytes took 6.3 ms instead of 1.9 ms, in a test build under load.
  Below the end of an accepted loss the seek fails, so `read()` can still end at a hole there.

That last limit came from reading, and seems unreachable. While a loss may include the end of the file, a short read itself fails with `EIO`.
A truncate ends that state, and sets the end of the loss to the new size, so the seek then starts beyond it. We first added a library call that ignores losses,
and removed it when its test also passed on 0.3.0. Since 0.4.0 `read()` raises the seek's `EIO` instead of ignoring it, so it cannot end early in either case.
`test_python_read_sees_an_unsaved_write_in_a_file_with_an_accepted_loss` covers both states.
