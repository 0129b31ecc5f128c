# A seal that waited for space blocked `stat`

- **Found by** an independent tester of the clients, a model.
- **Symptom.** After `seamfs seal` of a file with refused bytes, `ls -l` of its directory hung on every node until there was space.
- **Cause.** A seal is a truncation that drops nothing, and it must save every accepted write. Size queries waited for it as for any
  truncation.
- **Fix.** During a seal, a size query has every writer flush and is then answered. A writer that is out of space answers without
  its refused bytes, as it does at other times.
- **Rejected.** Dropping the refused bytes: the seal promises to save them. The seal itself and reads of the file still wait for
  space, and `rm` of that file fails with `EPERM`.
- **Test.** `RefusedFlushTest.SealThatWaitsForSpaceBlocksNoSizeQuery`, which failed without the fix.
- **Cost.** A size query during a seal causes a callback to each writer.
