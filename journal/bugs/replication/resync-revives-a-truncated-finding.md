# A resync revived a finding that a truncate had ended

- **Found by** seed 33 of the simulator, without any damage, once truncates took another round trip.
- **Symptom.** A read of an intact file failed with `EIO` until the next scrub.
- **Cause.** A member with an uncommitted truncate began a resync, which replaced the file's record, and became the primary before the
  chunk was copied. Its backups reported the bytes as missing. It repeated the truncate, which ended the finding, but added each
  backup's findings again at the end of that backup's resync.
- **Fix.** A truncate also ends the findings of the running resyncs, including those in flight.
- **Open.** By reading, a read between the finding and the repeated truncate can still fail.
- **Test.** `TruncateEndsAFindingOfTheResync`.
