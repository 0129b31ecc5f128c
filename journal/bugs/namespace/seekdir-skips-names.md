# `seekdir` skipped names

- **Found by** an independent tester of the clients, a model.
- **Symptom.** In a directory of over 2,000 names, `seekdir` to an early position skipped as many names as had been removed before it.
- **Cause.** A position is an index. The reader kept two pages, and counted from the start again for an earlier index.
- **Fix.** It keeps the entries that it has read until the stream is rewound or closed.
- **Rejected.** A hash of the name as the position: the manager lists in byte order, and cannot continue from a hash.
- **Test.** `test_listing_spans_pages_and_names_are_bytes`, which failed without the fix.
- **Cost.** An open directory stream holds its entries in memory, outside `cache_mib`.
