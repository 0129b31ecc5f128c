# An append replaced another node's synced write

- **Found by** a tester (a model), from reading the lease service.
- **Symptom.** One node appended while another wrote at the end of the file. Both calls and the fsync succeeded, and no byte of the write was in the file, in 5 of 5 rounds.
- **Cause.** The primary answers a queued write as overwritten if the flush of an earlier grant covers it, which orders it just before that flush.
  An append requires a hole, so nothing can precede it there. The client had excluded appends as the queued request, but the server not as the granted one.
- **Fix.** Only the grant of an unconditional whole write can overwrite queued requests.
- **Test.** `OverwrittenWriteTest`, with and without the rule `L1.overwritten`.
- **Cost.** A write that spans chunks no longer shares its commit with queued writes of the same bytes.
