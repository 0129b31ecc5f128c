# A resync undid a completed truncate

- **Found by** an independent tester of the core, a model. No release had the bug.
- **Symptom.** A file was truncated to its header and refilled. Its primary was cut off with an uncommitted write, and a server whose
  clock was 20 s slow truncated the file to the same size again. After the old primary's return, all truncated records were readable.
- **Cause.** A backup took an equal size floor and modification time as proof that it had missed no truncate, and
  [kept the bytes](resync-spreads-a-lost-chunk.md). A truncate raises the time only within one history. Here it got a lower time than
  the uncommitted write, which the writer then resent with its original time.
- **Fix.** Equal times count only if the backup's copy of the file has no mutation that may be uncommitted: no truncate after its known
  commit, and no later chunk version that the primary does not list. The other rules of a resync use no wall-clock time.
- **Rejected.** A veto by the primary's truncate history leaves the bug with a primary of 0.2.0, or after 64 further truncates.
  Without the rule, a rolling upgrade would again delete the last copies of an idle file that 0.2.0 has lost.
- **Test.** `RepeatedTruncateTest`. `EqualModificationTimeExcludesATruncateWithoutAHistory` shows what the rule still protects.
- **Cost.** Where the truncate history does not reach, the rule no longer protects lost bytes of a file with such a mutation. If the
  backup has any mutation beyond its known commit, the rule applies to a file only from its last listing page on.
