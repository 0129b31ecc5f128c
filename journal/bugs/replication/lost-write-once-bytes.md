# Bytes that a primary had lost could be overwritten in a write-once file

- **Found by** the feature's author, and forced by an independent tester, both models.
- **Symptom.** A scrub had found that the primary lacks a chunk, and reads failed with `EIO`. A write succeeded, and replaced the backups' bytes.
- **Cause.** The primary took everything that its own index lacks for a hole.
- **Fix.** The ranges of its findings count as saved. Files and open-ended ranges that a full list covers unexamined do not, because
  that would refuse every new record of a running survey.
- **Test.** `LostChunkTest.KnownLossOfAWriteOnceFileIsNotOverwritten`, with the rule `M14.missing`.
