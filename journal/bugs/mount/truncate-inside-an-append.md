# A truncate between two pieces of an append

- **Found by** an independent tester of the mount, a model. A second one found the faults of the first fix.
- **Symptom.** A truncate to 0 during another node's append of 3 MB left megabytes of zeros and the end of that append, in 16 of
  20 rounds.
- **Cause.** Later pieces are written at the end of the previous one, under the append lock. A truncate does not take that lock.
- **Failed attempt.** Every truncate took the append lock. A client that was paused for 16 s inside an append or a truncate then
  lost its session to another node's truncate, and with it the unsaved records of other files. `truncate -s 0` also hung behind
  an append that waited for the space that it would have freed.
- **Fix.** A truncate takes no lock. Each later piece queries the size, lists the last byte of the previous piece, and writes
  only if no truncation has followed the query. If that byte is gone, the call is ordered before the truncate: its remaining pieces
  are discarded, and it returns its full count. This also holds for a truncate by a client of 0.2.0.
- **A gap in that fix,** found by a third tester: after a truncate and a rewrite the byte existed again, so the rest of the append
  followed another node's bytes and the call returned its full count. Requiring a byte of this session
  ended the call short instead, also after a plain overwrite, which looks the same. A caller that appended the rest got a split record.
- **Second fix.** Each target keeps the sizes of its last 16,384 truncations, and the listing returns the least one since the previous
  piece. The call discards its rest if that cut the piece, and continues otherwise. This adds two optional protocol fields.
  `test_append_stays_whole_beside_a_truncate_and_rewrite` failed without it. A primary of 0.2.0, or one that took over between the two
  pieces, returns no size, and the byte must then be of this session.
- **Rejected.** Ending the append short, because the caller would then append the rest as a torn record. Comparing only sizes,
  which misses a truncate and a regrowth.
- **Tests.** `test_truncate_between_two_pieces_removes_the_later_ones` and `test_truncate_between_two_pieces_ends_an_untraced_append`
  hold the call between two pieces with a page fault, and fail without the check. `test_truncate_keeps_the_session_of_a_paused_appender`
  and `test_truncate_passes_an_append_that_waits_for_space` fail with the lock.
- **Cost.** A size query and a listing for each piece but the first.
- **Limits.** If the mount cannot inspect the call, the next piece looks like a new call, whose bytes must stay. It fails with
  `ESTALE`, which gives a short count or an error. A truncate that removes none of the call's bytes so far lets it complete,
  even beyond the new size.
