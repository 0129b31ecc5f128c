# A truncate and a page read wait for each other

Open. `test_truncate_does_not_await_the_timeout_of_a_page_read` is expected to fail.

- **Found by** an independent tester of the core, a model.
- **Symptom.** `ftruncate` and `sendfile` on one mount stalled for 20 to 49 s at a time while another node changed the size.
- **Cause,** from kernel stacks and by reading. SETATTR drops the pages beyond the old size, and waits for one that a short READ has locked. That READ
  waits to lower the cached size, which the kernel refuses until the SETATTR ends. Its timeout of 10 s ends the cycle.
- **Rejected, by reading.** Skipping locked pages, as `PageCache::drop_pages` does. The notification that raises the size locks the last page too.
  Answering the READ without the lowering would expose a zeroed tail.
