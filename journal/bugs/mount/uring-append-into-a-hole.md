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

## The entry must show a positioned write

A tester (a model) showed that limit as a loss on b63f1d44, in 3 of 3 runs. The mount took a missing entry for a positioned write.

- **Fix.** The failed attempt above is now the rule, and splices count as entries. A visible caller's unproven write may fill a hole only if an entry has its file, its offset and its bytes.
  Otherwise it must be at the size that the servers report. That also covers a 32-bit `pwritev2` or `io_submit`, which no test runs, and a thread that is outside any system call.
- **Test.** `test_uring_append_with_a_reused_entry_fills_no_hole`. `test_uring_write_with_a_reused_entry_fills_a_hole` asserted the guess, and now asserts that one repetition suffices.
- **Cost.** A write without an entry queries the size, and fails once with `ESTALE` at a stale size. By reading, that is every io_uring write at the cached size before Linux 6.10.
- **Rejected, by reading.** Making io_uring repeat the write. `io_rw_should_reissue` refuses `EAGAIN` from a worker, and a worker does not repeat a short write.

**A needless refusal.** An AIO overwrite failed with `ESTALE` at a size that another thread's `stat` had replaced seconds earlier, because only the inode lock proves that no write
has read that size. The mount now takes it after a refresh, if the file is open with `O_DIRECT` or has had an unproven write.
`test_aio_overwrite_succeeds_at_a_size_that_another_thread_has_replaced` fails without that.

## A completed entry matched an append

A tester (a model) found these regressions of the two changes above.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An append with an intact entry landed in a hole, and was lost | A completed write of another file had the same descriptor number, buffer and offset. The change had deleted the refusal for a visible `RWF_APPEND` entry | Both rules apply | `test_uring_append_beside_a_completed_entry_fills_no_hole` |
| A positioned AIO write into a hole failed with `ESTALE` | The mount saw `O_DIRECT` only in OPEN, and `fcntl` had set it | Each WRITE's flags count too | `test_aio_write_fills_a_hole_after_fcntl_has_set_o_direct` |
| By reading, a `pwrite` could fail with `ESTALE` if its thread lacked a CPU for 1 s | A thread that stayed runnable counted as outside its call | It must also use 100 ms of CPU time, or stay runnable for 60 s | `CallerTest.ThreadThatLacksACpuIsAwaited` |

- **Limit.** Nothing shows which entries are in flight. If the append's entry is gone too, a completed one still matches, and `test_uring_append_with_only_a_completed_entry_fills_no_hole` is expected to fail.
  The only sound rule refuses every io_uring write at a stale size, which would fail the ordinary writes of a survey.
- **Limit.** The first AIO write after the `fcntl` can still be refused. Preventing that needs the inode lock in every `stat` of a growing file with a writer.

## Open: callers that the mount cannot trace

Their requests for `pwrite` and for `RWF_APPEND` are identical, so the mount can only refuse both or neither.
[Refusing both](../../decisions/kernel-caches.md#what-remains) failed 14 of 600 records of a survey, whose programs do not repeat a `pwrite`.
A cached size that no write can equal [broke `SEEK_END`](../../decisions/kernel-caches.md#sizes). Both attempts are older, and were not repeated.
`test_untraced_append_follows_a_remote_record` is expected to fail. `O_APPEND` is not affected.
