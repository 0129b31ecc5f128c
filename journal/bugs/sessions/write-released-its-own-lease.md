# A write released its own lease

- **Found by** `seamfs bench survey --corrections=4` with 100 writers on 16 servers, in 3 of 7 surveys of 6 to 8 GB.
- **Symptom.** `fsync` failed with `EIO`, and one record's write was lost. The primary had refused it: "flush is outside the write leases".
- **Cause.** A leased write was shown to the lease prefetcher before it entered the cache. Every 64th write ends the idle streams, which releases their leases except for cached or waiting bytes.
  A write under the lease of an idle stream that it did not continue thus released that lease. Idle streams end since cf03f86, so no release has the bug.
- **Fix.** Both paths of a leased write put the bytes into the cache first.
- **Test.** `IrregularWriteTest.WriteThatEndsAnIdleStreamKeepsItsLease`.
