# A prefetched file's attributes waited for themselves

- **Found by** CI, where `test_shards_divide_the_segments` timed out once. Under load it hung in one run of 10 to 60.
- **Symptom.** A `stat` or `fstat` during a scan of a directory never returned, in `seamfs copy` or any other client. No release had it.
- **Cause.** The first open of a scan replaces each prefetched entry by one that also holds the contents. The new entry's query waited for the old entry's, and
  on waking looked the inode up again. It found the new entry, and waited for that.
- **Wrong guesses.** The shards' locks, and a size request that a primary had dropped. A backtrace showed the final copy, and a trace showed every size query answered.
- **Fix.** A waiter only uses the entry that it has waited for, or else asks the servers.
- **Test.** `PrefetchTest.EntryThatReplacesAPendingOneCompletes`, which failed without the fix.
