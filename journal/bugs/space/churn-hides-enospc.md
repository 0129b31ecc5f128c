# A writer waited without `ENOSPC` while another overwrote

- **Found by** a tester, a model, as a wait of 100 s on a nearly full cluster. That report had no script.
- **Wrong guess.** Three nodes that overwrite and two that add data, on six servers of 384 MiB that are 90% full, all got `ENOSPC` within 12.5 s.
  Once the overwriters are refused too, collection ends.
- **Reproduced** with one overwriter that is never refused, because its file has reserved the free space. On 0.3.0 another node's write and fsync took 78 s, and
  that node got no `ENOSPC` in 130 s.
- **Cause.** The 2 s before `ENOSPC` did not run while any stripe set was reclaiming, whoever got the freed space.
- **Fix.** They also run once none of the file's refused bytes has been saved for 40 s. The longest call of the same run then took 41.8 s. One run each.
- **Test.** `WriterThatGetsNoneOfTheCollectedSpaceFails`, which waits without `C7.churn`.
- **Cost.** A writer gets `ENOSPC` if collection returns nothing to it for 42 s, although it might later. Its bytes are kept.
