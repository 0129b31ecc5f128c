# Tests of set-ID bits and moved directories failed after a stall

- **Found by** a developer, a model, who paused the managers during these tests.
- **Symptom.** A pause of 6 s during the write failed two tests of set-ID bits. Pauses of 2.2 s failed
  `test_open_in_a_directory_that_was_moved_from_a_busy_parent` in one run of four.
- **Cause.** A write waits only 5 s for the removal of the bits, and the mount tries for only [2 s](../namespace/stall-fails-a-lookup-of-a-moved-directory.md)
  to move a dentry. The tests assumed that neither timeout expires.
- **Fix.** They measure the call. One that returns before the timeout must have the right result at once, as before. After a later return,
  the tests of set-ID bits wait for the removal, and those of moves repeat the round, at most five times.
  `test_parent_of_an_open_directory_follows_a_remote_rename` had polled for 120 s, and now checks once after the documented 2 s.
- **Cost.** 2 s of test time.

**`ENOTCONN` after a pause.** Two tests that pause a mount each failed once with it. The kernel sends SIGHUP to a process group that becomes orphaned
while a member is stopped, and the mount then exits, also if the test runner ignores that signal. A forced run showed this exit. That it caused the two
failures is not proven. The fixtures now start such a mount in its own session.
