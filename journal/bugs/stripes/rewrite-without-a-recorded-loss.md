# A rewrite outranked a returned disk in a group without a recorded loss

- **Found by** a review by a model, and shown by a tester (a model).
- **Symptom.** A group recovered on two old disks. Status asked for `accept-loss` because of too few failure domains, and the command printed only
  "No group waits for a disk." The third disk returned, and the next `accept-loss` erased its last saved record, although no client had written.
- **Cause.** The first command erased the gap's absent disks. That released the old stripes, so each rewrite had to count as a write.
- **Fix.** It now sets `permits_rewrites` in the gap. Until the group's first write, rewrites keep the data version and all older stripes stay.
  An `accept-loss` that only frees space no longer permits rewrites. The command and its dry run share `give_up_missing_disks`, and print its result.
  For a conflict they say whether the returned disk is kept or erased.
- **The same mistake elsewhere.** The conversion of inline bytes always counted as a write, also after an accepted loss.
- **Failed attempt.** At first only a write released the rewritten stripes. An idle cluster then kept them for good, also on a drained server, as
  `test_survey_survives_two_destroyed_servers_and_a_crash_of_all_others` showed. A second `accept-loss` now releases them, and that test runs it. The abandoned disk then ranks last,
  because it would win with references to deleted stripes.
  A tester (a model) also showed that the kept stripes filled the disks and stalled a drain for good. With the second `accept-loss`, which status names,
  the drain of that script ends within 10 s at 121 MiB on each disk, as in 0.4.0 (one run at 19061618). Until then, status also advises adding a server.
- **Test.** `MissingDiskTest`, with the rules `S6.permitted`, `S5.rewritten`, `S6.abandoned` and `S6.conversion`, and `HistoryGapTest.AcceptLossReportsWhatItGivesUp`.
- **Cost.** An idle group stores its rewritten stripes twice until its next write or the next `accept-loss`. After an `accept-loss` that only frees space, it does not clean or convert until then.
