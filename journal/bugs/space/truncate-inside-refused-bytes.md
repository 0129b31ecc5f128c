# A truncate inside refused bytes froze the file

- **Found by** an independent tester of the clients, a model.
- **Symptom.** On a full cluster, a truncate to a size inside a client's refused bytes did not return. `ls -l` and `rm` then hung on
  every node, so the file could not be deleted to make space.
- **Cause.** The truncate revokes the leases beyond the new size, and size queries wait until it ends. The client dropped only
  flushes that lay wholly beyond that size. The revoke waited for the flush that straddled it, and for a rewrite behind that flush.
- **Fix.** `Flusher::drop_refused_bytes` crops both at the new size, and completes the barriers that waited only for the removed
  part. The rest stays refused under its lease, and is saved later.
- **Failed attempt.** The first fix left the flush's bounds at the new size, although its last byte could be lower. A second truncate
  in that gap hung. An independent reviewer, a model, found it with a random model.
- **Test.** `RefusedFlushTest.TruncationInside*` and `SecondTruncationInAGap*`, which failed without the fix.
- **Cost.** None. A flush that is being repeated when the revoke arrives is cropped at the revoke's next repetition, after 5 s.

An independent tester, a model, found the same wait after a truncate had cropped a blocked rewrite, whose bounds then lay above its last
byte. A flush now ends its bounds there (`SecondTruncationAboveACroppedRewriteNeedsNoSpace`, which failed without that).
