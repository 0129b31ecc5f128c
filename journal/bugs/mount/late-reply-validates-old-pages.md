# A late reply to GETATTR validates old pages

- **Found by** the design of [file leases](../../decisions/file-leases.md), and forced by an independent tester with hold points.
- **Symptom.** With `-o page_cache`, a `read` returned old bytes after another node's write had returned (P6).
- **Cause.** The mount compared the clock with the lease's end, and then replied with an attribute timeout. It could be stopped between the two.
  It also read `CLOCK_MONOTONIC`, whereas leases use `CLOCK_BOOTTIME`, so the check always passed on a machine that had been suspended.
- **Fix.** A timer on `CLOCK_BOOTTIME` signals the replying thread at the deadline. The handler runs before the thread resumes, and clears the timeout in the reply.
  A second check after the reply would only have shortened the window.
- **Remaining.** The kernel counts the timeout in jiffies, which stand still during a suspension. That was not tested.
- **Test.** `test_mount_that_stops_before_a_reply_serves_no_stale_page`. It fails without the handler, and with the wrong clock.
