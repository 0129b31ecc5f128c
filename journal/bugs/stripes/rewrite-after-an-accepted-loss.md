# A rewrite after an accepted loss outranked returned disks

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Two servers were given up with `accept-loss` and `remove-server`, and returned intact before any client wrote.
  The second `accept-loss` kept the stale copy, and 3 of 48 saved records were lost.
- **Cause.** Accepting a group's loss cleared its absent disks, which lifted S6. Repair then narrowed the stripes, and that raised
  the stale copy's data version.
- **Fix.** The group keeps its absent disks, so repair, the cleaner and the inline converter wait for its first write.
- **Failed attempt.** That alone also kept the stripes of truncated files. Collection now ignores gaps that an accepted loss covers.
- **Test.** `RewriteAfterAnAcceptedLossDoesNotSupersedeReturnedDisks`, which also runs without its rule. The tester's script loses no record.
- **Cost.** Stripes that are too wide stay degraded until a write, a new server or another `accept-loss`, for which status asks.
- **The same mistake elsewhere.** Any repeated `accept-loss` permitted rewrites. It now does so only while repair waits for one:
  `RepeatedAcceptLossPermitsNoRewriteUnlessRepairWaits`.
- **Second fix.** Those rewrites still outranked a returned disk. Their log entries now have `keeps_data_version` until the group's
  first write after the loss, and each copy stores `data_version_limit` before such an entry. The loss retains the old stripes, to which
  the returned disk refers. `RepeatedAcceptLossDoesNotSupersedeReturnedDisks` and `RewriteDoesNotSupersedeReturnedDisksAfterARestart`
  show it.
- **Its cost.** One more metadata record for each such entry. A disk that lacks only these entries passes for a witness, though any
  copy with them outranks it.
- **Limit.** In a group that recovered without recording a loss, `accept-loss` releases the old stripes, so a rewrite stays a write. [Fixed later](rewrite-without-a-recorded-loss.md).
