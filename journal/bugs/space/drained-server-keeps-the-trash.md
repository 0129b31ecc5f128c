# The trash did not yield to reservations after a drain

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After a server was drained and stopped, a write got `ENOSPC` after 34 MB of 181 MB of free space, and the trash stayed.
- **Cause.** [The check for absent disks](reboot-purges-the-trash.md) expected that server to return.
- **Fix.** A drained disk adds no capacity when it is up either, so it does not count as absent.
- **Test.** `ReservationPurgesTrashBesideAStoppedDrainedServer`.
- **Cost.** None.
