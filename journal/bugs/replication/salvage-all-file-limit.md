# `salvage --all` fails above 2,000 files of uncertain layout

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After a recovery with missing disks left 2,290 files of uncertain layout, `salvage --all` failed with `E2BIG` and salvaged
  nothing. With 1,923 files it succeeded.
- **Cause.** `LossTable::salvage_files` adds all such files to one request and then applies `kMaxSalvagedFilesPerRequest`.
- **Fix.** The leader salvages 1,000 of them per transaction, and answers after the last. The limit applies only to named files.
- **Test.** `Salvages2001UncertainFiles`, which stores the files' records directly instead of running a recovery.
- **Cost.** One transaction for each 1,000 files.
