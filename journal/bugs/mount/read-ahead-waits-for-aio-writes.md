# A read-ahead and AIO writes waited for each other

- **Found by** a tester (a model), on b63f1d44.
- **Symptom.** With over 4,096 outstanding AIO writes beside a `sendfile` of the file, both processes hung without a fault, and so did another node's overwrite.
- **Cause.** The writes filled `max_background`. `fuse_send_readpages` waited for a slot with its pages locked, and the first write's invalidation waited for those pages.
- **Fix.** The mount no longer asks for `FUSE_ASYNC_READ`, so a read-ahead needs no slot. AIO and io_uring reads stay asynchronous.
- **Failed attempt.** That alone deadlocked a truncate beside a read-ahead of 2 MiB, which a raised `read_ahead_kb` allows. Its second READ follows the reply to the first, but all its pages are locked.
  An invalidation that has waited for 100 ms now fails the file's running read-aheads.
- **Rejected.** More slots, because io_uring has no limit. Letting later writes overtake the blocked one, because all may be for locked pages. Failing a queued write to free its slot.
- **Tests.** `tests/cluster/test_mount_read_ahead.py`. The first fails on b63f1d44, and the second with the failed attempt.
- **Cost.** Two read-aheads no longer overlap, and `POSIX_FADV_WILLNEED` waits for its pages.
  On a machine with a load of 20 on 8 cores, in alternating runs, the median `sendfile` rate went from 167 to 91 MiB/s (5 pairs) and from 205 to 224 (7 pairs).
  Sequential reads with `page_cache` went from 417 to 389, and from 389 to 467.
  On 32 cores, with 16 servers on tmpfs and 1 GiB, three alternating runs of `sendfile` went from 395, 346 and 341 MB/s to 249, 256 and 213. Mappings went from 415, 376 and 350 to 261, 245 and 221.
- **Regression, open.** A tester (a model) found that `sendfile` waits 10 s for a paused writer whose record lies 32 to 128 KiB ahead, instead of 0.2 s. The reader now waits for the next window too.
  Asynchronous read-ahead is safe only if writes cannot fill the slots. The kernel gives each asynchronous write a slot before the mount sees it,
  and giving up `FUSE_ASYNC_DIO` [divides the rate of AIO reads by six](../../decisions/mount-appends.md#cost). A bounded wait was preferred to a deadlock.
