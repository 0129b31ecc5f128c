# A dead writer's stripe stayed one fragment short

- **Found by** the simulator: `--faults writer_loss` failed 4 of 600 seeds. The check had then been relaxed, and is strict again.
- **Symptom.** With one member down, a stripe kept k + 2 fragments until that member returned or was out. No data was lost.
- **Cause.** A hedge had left a duplicate on the spare, so no running failure domain could take the missing fragment. Duplicates were deleted only from complete stripes.
- **Fix.** A completion that has no destination deletes such a duplicate, if the other running members have enough intact fragments for an acknowledgement.
- **Second cause.** After a coordinator's power loss, members repeated their reports only one heartbeat after the new coordinator's first receipt. They now do so at once.
- **Test.** `CompletionReplacesADuplicateInTheLastRunningDomain`. Seeds 1 to 2,500 pass with the strict check, and 1 to 400 with `--racks`.
