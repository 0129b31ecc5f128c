# Slow replies ended the wait for the inode after a lock

- **Found by** an independent tester of the [fix for stale link counts](stale-link-count-after-a-lock.md), a model.
- **Symptom.** The managers' replies to a mount with 30 open files took 0.4 to 0.8 s. A deleted lock file had two holders, and a counter kept
  25 of 32 saved increments.
- **Cause.** The timeout of 2 s counted from the first overdue request, for as long as any was overdue. Overlapping requests made a slow manager
  count as absent.
- **Fix.** Each reply restarts the timeout.
- **Test.** `LinkCountAfterALockWaitsIfAnEarlierReplyHasJustArrived` fails without the fix.
- **Cost.** On such a link, each lock waits for a reply.
