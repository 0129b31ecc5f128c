# A write into the range of a running append split its record

- **Symptom.** Another node wrote bytes that an append above 1 MiB had yet to add. The append returned a short count.
- **Cause.** Each later piece required its whole range to be a hole.
- **Rejected, by reading.** Leasing the whole range at the first piece. A truncate revokes leases, so it would wait for a paused appender, as in the
  [failed attempt with the lock](truncate-inside-an-append.md). The final bytes would be the same, because the other write would follow the append.
- **Fix.** The range was a hole at the first piece, so any byte in it is from a later write. A piece fills only the holes, and the call returns its full count.
  An untraced `RWF_APPEND` at the momentary end would then replace bytes of the record unnoticed, so it waits for the append lock.
  A new primary can rule out a truncate from the record of format 4, so by reading an overwrite during a failover no longer ends the call.
- **Tests.** `test_append_stays_whole_beside_a_write_into_its_next_piece` and `test_untraced_append_does_not_land_inside_a_running_append`.
- **Cost.** One lock request for an untraced write at a size that another node has set. It was not measured.
