# A late save changes no modification time

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A mount pauses for 12 s with one accepted record. Another node writes, and `rsync -a` copies the file. The mount
  then saves its record, but size, `mtime` and `ctime` stay, so later runs of rsync leave zeros in the copy. A writer whose
  clock is 30 s slow has the same effect without a pause.
- **Cause.** The primary stamps a flush with the client's time of the write, which may be 5 minutes old, and stored times only
  rise. [The fix for a moving time](../../decisions/coherent-size.md#modification-time) introduced this.
- **Fix.** The primary uses its own clock for a write that precedes a gap in the session's messages. A client compares its clock with
  those in its renewals, and sends no time if it is slow. Adding 1 ns is no fix, because rsync compares whole seconds. A limit on
  the age of a write would move the time after every slow flush, which tar reports as a changed file.
- **Cost.** In these two cases, the writer's own `stat` shows another time after the save than before it. A clock that is
  slow by under 1 s is still trusted.
- **Tests.** `LateSaveOfAnAbsentWriterAdvancesTheModificationTime`, `WriterWithASlowClockAdvancesTheModificationTime` and
  `SlowFlushOfAWriterInContactDoesNotMoveTheModificationTime`.
