# An absent server purged the trash

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Four nearly empty servers had a reservation of 42%. One was down while the managers restarted, or for longer than the
  replacement timeout, and the whole trash was purged with "space is short".
- **Cause.** The capacity omitted that server, so the reservation no longer fitted.
- **Fix.** While a disk is down and not removed, only the really free space purges files, not reservations or the space for a rebuild.
- **Failed attempt.** Keeping the reserve of half a small cluster, which still purged the trash of servers of unequal sizes. Only a tester's script covers that case.
- **Test.** `ReservedTrashTest.AbsentServerPurgesNoTrash`.
- **Cost.** During such an outage, writes outside a reservation can get `ENOSPC` while the trash holds space.
