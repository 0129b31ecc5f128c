# Slow replies ended the wait for the inode after a lock

- **Found by** an independent tester of the [fix for stale link counts](stale-link-count-after-a-lock.md), a model.
- **Symptom.** The managers' replies to a mount with 30 open files took 0.4 to 0.8 s. A deleted lock file had two holders, and a counter kept
  25 of 32 saved increments.
- **Cause.** The timeout of 2 s counted from the first overdue request, for as long as any was overdue. Overlapping requests made a slow manager
  count as absent.
- **Fix.** Each reply restarts the timeout.
- **Test.** `LinkCountAfterALockWaitsIfAnEarlierReplyHasJustArrived` fails without the fix.
- **Cost.** On such a link, each lock waits for a reply.
- **Open,** found by an independent tester of this fix, a model. No fix was tried, and neither case has its own test.
  - Replies that take 1.7 s left 11 of 41 link counts stale. A reply does not extend a timer that an earlier overdue request has shortened.
  - The refresh of sizes is serial, and now waits for each file's inode after a lock. With replies of 0.8 s and ten files, a `splice` missed
    another node's growth for 9 s instead of 3.5 s, and for 19 s with replies of 1.8 s. Appends beside remote truncates then fell from
    2,092 to 326 per minute. The fix stays, because two holders of a lock lose saved updates.

Ended by [revocable inode leases](../../decisions/revocable-inode-leases.md), which deleted that wait.
`SlowManagerDelaysNoLockAndNoStat` covers replies that take 1.5 s.
