# A truncate and a page read wait for each other

- **Found by** an independent tester of the core, a model.
- **Symptom.** `ftruncate` and `sendfile` on one mount stalled for 20 to 49 s at a time while another node changed the size.
- **Cause,** from kernel stacks and by reading. SETATTR drops the pages beyond the old size, and waits for one that a short READ has locked. That READ
  waits to lower the cached size, which the kernel refuses until the SETATTR ends. Its timeout of 10 s ends the cycle.
- **Rejected, by reading.** Skipping locked pages, as `PageCache::drop_pages` does. The notification that raises the size locks the last page too.
  Answering the READ without the lowering would expose a zeroed tail.

**Fix.** The READ sees from its ignored lookups that the cached size is above the known one. The reply to the SETATTR then raises nothing and needs no
notification, so the handler of the READ sends it. If the reply was already outdated, the kernel itself waits for the page. Only a failure of the READ ends that, now
after 300 ms instead of 10 s. `tests/cluster/test_mount_page_races.py` forces both with hold points, and replaces the random test. In one run of 12 s with three
`sendfile` loops and two nodes that truncate and write, the slowest of 1,461 changes took 0.15 s, and none of 14,441 reads failed.
