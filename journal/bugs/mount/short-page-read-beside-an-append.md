# Splices returned zeros beside an append after another node's truncate

- **Found by** CI: `test_late_append_reply_exposes_no_zeros_beyond_the_end` once read 100 bytes of a file of 2.
- **Cause,** from kernel stacks and a trace. The reply to an append at an outdated size raises the kernel's size beyond the end, so a short page read
  first waits for the inode lock. The kernel drops the pages of the write before it applies that size. If the read-ahead held one of them, each waited
  for the other until the read gave up after 2 s, and the size then exposed its zeros.
- **A second cause,** which the new test showed. A short read lowered the kernel's size only to the known one. A write that landed after
  the read had raised that, so the written bytes read as zeros.
- **A third cause,** once in 5,000 rounds of that test. A notification that had waited for page reads then raised the kernel's size to the one from before the truncate.
- **Wrong guess.** That load had delayed the appending thread for over 2 s. A longer busy loop did not reproduce the failure.
- **Fix.** Before such a reply the mount lowers the kernel's size, and waits for the reads beyond the last page. A short read of a file
  that has shrunk is repeated if the file has grown since. A notification checks its size again after the wait, and a short read waits for one in progress.
  An append of one piece proves that earlier replies are applied, so reads no longer wait for it.
- **Failed attempt.** Waiting for the read of the last page too, which added seconds to each such append.
- **A fourth cause.** `test_late_append_reply_exposes_no_zeros_beyond_the_end` still failed in 3 of 10 runs at a load average of 120, and a trace showed the same wait of 2 s.
  An append does not lower the size that the mount knows, so the first fix did nothing unless another call had noticed the truncate.
  It also could not cover a truncate that follows the reply.
- **Second fix.** An append that lands below both the kernel's offset and the known size queries the size. A short read-ahead that does not get the
  inode lock within 100 ms fails. The kernel then reads each page by itself, so the last page no longer shares a request with one that the appender waits for.
- **Tests.** `test_append_after_a_remote_truncate_lowers_the_cached_size` pauses an append after its first reply, and always fails without the query or the lowering.
  `test_late_append_reply_exposes_no_zeros_after_a_later_truncate` forces the wait, and saw zeros in 4 of 10 runs without the second fix.
  `test_splices_beside_an_append_at_an_outdated_size_return_no_zeros` repeats all these races and forces none. No test forces the second or third cause.
- **Result.** With three spinning readers on two cores, 3 of 636 rounds returned zeros before the second fix. After it, none of 6,400 rounds of that and similar loads did.
- **Open,** by reading only, so the repeating test stays an expected failure that may pass:
  - An appender that gets no CPU for over 2 s after its reply. A real-time busy loop of 4 s on its core did not reproduce that.
  - A reader that is preempted between taking the last page and reading the size. No request is involved, so the mount cannot prevent it.
    The tested kernel runs with `preempt=none`.
  - A late LOOKUP of the probe that raises the size just before the mount drops the old last page.
- **Open stall.** If the outdated size lies in the file's last page, the read of that page and the append still wait 2 s for each other.
  With two appenders and repeated truncates, an independent tester of the fix, a model, saw stalls of 32 to 67 s, and of 30 to 38 s before the fix. Their cause is not traced.
  They returned the right bytes in 32 rounds.
- **Cost.** One lookup for an append at an outdated, larger size, and one size query for the first such append after a truncate.

**Later changes.** The 2 s no longer count while the appender is runnable, so a lack of CPU cannot expose zeros. No test forces that. A page in the range of the write
is answered once the appender has been uninterruptible for 100 ms. The repeating test is now an ordinary one, and preemption of a splice is a documented limit.

**The stall is still open.** Two appenders of 100 bytes ran beside three `sendfile` loops and a truncate every 20 ms. The slowest append of a 12 s run took 5.8 s, and 1 of 757 reads failed.
Kernel stacks showed eight lookups of the probe in `fuse_change_attributes_i`, each waiting for the page of the READ that had started it. The guess was a changing modification
time in their replies, which is now fixed from the first entry on. The next run still had 3.6 s, with 773 reads. No read returned zeros.
