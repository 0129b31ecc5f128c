# A client could replace the saved records of its own session in a write-once file

- **Found by** the feature's author, and forced by an independent tester, both models.
- **Symptom.** A modified client stored a second fragment of a committed stripe on a member that had none. The completion then deleted
  the original as the duplicate, and the record read as other bytes with the same CRC32C. With another manifest, the collector deleted
  the whole stripe. An index beyond the listed width crashed the server, in any file. Any client could do all this to a sealed file.
- **Cause.** Maintenance assumed that all fragments of a stripe have one shape and one manifest, and that duplicates are equal.
- **Fix.** A listing takes the widest shape. For a write-once or sealed file, a put needs its session's signature, and a task compares the fragments before it relies on that assumption,
  and rewrites the stripe if they conflict. The new stripe is of a server's session.
- **Test.** `ConflictingFragmentTest`, with the rule `M14.conflict`.
- **Failed attempt.** A forged shape with two parity fragments was not reported to the coordinator, so no task ran. Holders now report
  every fragment of such a file.
- **Cost.** A completion of such a stripe reads each fragment's manifest, and both copies of a duplicate.
- **Open.** Until the rewrite, a read that bypasses the original's holder can return the forged bytes.
