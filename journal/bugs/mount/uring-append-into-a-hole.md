# RWF_APPEND at a stale size

- **Found by** an independent tester of the mount, a model.
- **Symptom.** A record that was appended through io_uring and synced landed in the hole before another node's record. The owner
  of the hole then overwrote it.
- **Cause.** `generic_write_checks` turns `RWF_APPEND` into a write at the cached size, and `fuse_write_flags` omits the flag.
  The mount let such a write fill a hole, because every extending write of a survey looks the same.
- **Fix for io_uring.** The mount reads the caller's submission entries. If one has `RWF_APPEND` for the file,
  the write fails with `ESTALE` unless it is at the current size, and the kernel
  gets that size for the retry. An entry never moves a write, because its slot may have been reused.
- **Tests.** `test_uring_append_never_writes_at_a_stale_size`, and `test_positioned_uring_write_fills_a_hole_at_a_stale_size` for surveys.
- **Cost.** An extending io_uring write reads the caller's mappings and entries. A possible append also queries the size, and can fail.
- **Failed attempt.** Also refusing a write that no entry explains. A tester's survey without any append then lost 61 to 198 of 3,000 calls
  to `ESTALE`, through splices and reused slots. `test_uring_write_with_a_reused_entry_fills_a_hole` fails with that rule.
- **Limit.** An append whose slot is reused before it runs is missed, unless the ring has another append to the file.

## Open: callers that the mount cannot trace

Their requests for `pwrite` and for `RWF_APPEND` are identical, so the mount can only refuse both or neither.
[Refusing both](../../decisions/kernel-caches.md#what-remains) failed 14 of 600 records of a survey, whose programs do not repeat a `pwrite`.
A cached size that no write can equal [broke `SEEK_END`](../../decisions/kernel-caches.md#sizes). Both attempts are older, and were not repeated.
The same holds where the entries are unreadable: in the program's own memory (`IORING_SETUP_NO_MMAP`), and, by reading only, before Linux 6.10.
`test_untraced_append_follows_a_remote_record` is expected to fail. `O_APPEND` is not affected.
