# Many small reserved files need the managers

Open.

- **Found by** a tester, a model, from reading the [ledger](../../decisions/space-ledger.md).
- **Symptom.** In the simulator, files of 960 KiB reserve 90% of six servers without stripes, another file takes the rest, and the managers stop. The 25th of 47 files gets
  `ENOSPC` (M10). All finish with managers, on three servers, and with stripes on 6 and 12 servers, whose margins are a fifth of these small disks.
- **Cause.** A file has a balance on every disk, but writes to only some. Its balances on the others stay until the next map, and the remaining files must leave them.
- **Test.** `ManySmallReservationsHoldWithoutManagers` expects the failure, and that the files finish once the managers return.

The same review measured a reservation of 90% of six servers with stripes, with no other space left. With an fsync every 2 KiB the file got `ENOSPC` at 88% of it.
With 4 and 8 KiB it finished. Large disks have margins of 8%, so somewhat longer batches should fall short there too. That was not measured.
