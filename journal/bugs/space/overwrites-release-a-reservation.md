# A reserved file's overwrites released its space to other files

- **Found by** a tester, a model, from reading the [ledger](../../decisions/space-ledger.md). 0.3.0 did not have it.
- **Symptom.** On three real servers of 256 MiB, a file reserved 87 MiB, wrote 21 MiB and overwrote them four times. Another file then stored 84 MiB, and
  the first got `ENOSPC` at 70 MiB (M10). Without the overwrites, and on 0.3.0, it finished. One run each.
- **Cause.** Each write debits the file's balance, and only a changed map restores it. An overwrite does not change the unwritten bytes, so no map followed.
  With stripes in the simulator it showed only without managers, at 275 of 383 batches.
- **Fix.** A write without a reservation leaves the disk's whole published share. Debits still count among reserved files.
- **Rejected, not built.** Restoring the balances periodically fails without managers, and lets a waiting writer take the freed bytes in between.
- **Test.** `OverwritesReleaseNoSpaceToOtherFiles`, which fails without `M10.overwrites`. `DebitsLastUntilTheBalancesChange` had asserted the faulty behavior.
- **Cost.** As in 0.3.0, the bytes that reserved files write count twice against other files until the next map, and so for as long as the managers are down.
  A reserved file that exceeds its own balance can still take what another has debited for overwrites.
- **Wrong guess.** A write into an append whose stripes are stored first seemed able to commit the append's references instead of its own bytes. It cannot,
  because it waits for the append.
