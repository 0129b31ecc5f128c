# An append failed with `ENOSPC` although bytes of it were saved

- **Found by** independent reviews of [an earlier fix](failed-append-saved-later.md), by models.
- **Symptom.** On full disks an append fails, or returns a short count on a mount. Its record is in the file later, so a retry repeats it.
- **Causes.** Groups save their chunks independently, and one had accepted its part. Or the flush was saved, its reply was lost, and
  its resend was refused.
- **Fix.** Before it fails, an append pauses the file's retries and lists its range. Its session's bytes there count as saved. If
  any byte is saved, the append completes: it resends the rest with `completes_append`, which may use a quarter of a disk's reserve,
  and otherwise waits for space.
- **Rejected.** Returning success at once, because an append is saved on return. Truncating the saved part, which other nodes may have
  read or written behind. Waiting without the reserve: an appender often meets its first full group at a chunk boundary.
  Letting it take only half a margin beside a reservation: 4 of 24 appenders on real processes then waited.
- **Cost.** One more round trip before `ENOSPC`, and two protocol fields. The rest of such an append, if it has
  [at most 4 MiB](../space/large-appends-take-a-reservation.md), may take space that is reserved for another file. If that quarter is used up, as after another program has
  filled the disk, or the full server runs 0.2.0, such an append waits for space. It holds the file's append lock meanwhile, and on a
  mount the inode lock.
- **Tests.** `SavedAppendSucceedsIfOnlyItsResendIsRefused` failed without the fix. `PartlySavedAppendWaitsForSpaceAndStoresOneRecord`
  replaces two tests that required the `ENOSPC`. `PartlySavedAppendCompletesFromTheReserve` and
  `PartlySavedAppendBlocksNoSizeQueryOrTruncate` cover the rest.
