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
- **Test.** `test_splices_beside_an_append_at_an_outdated_size_return_no_zeros` repeats these races and forces none. It failed in 4 of 4 runs without the fix.
- **Open.** With the fix it passed 4,600 rounds, and then failed once in 150 at a load average of 140 on 32 cores, so it is expected to fail.
  That cause is not traced. From reading, the scheduler may delay the appender for over 2 s before the kernel's update, or a reader
  between taking a page and reading the size.
- **Cost.** One lookup for an append at an outdated, larger size.
