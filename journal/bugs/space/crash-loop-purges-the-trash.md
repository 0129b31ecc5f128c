# A server that kept restarting purged the trash

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Four nearly empty servers had a third of their space reserved. One restarted repeatedly, or paused twice, and the trash was purged with "space is short".
- **Cause.** Such a disk is up but still out. The capacity omitted it, and [the check for absent disks](reboot-purges-the-trash.md) counted it as present.
- **Fix.** A disk that is out counts as absent.
- **Test.** `CrashLoopPurgesNoTrash`.
- **Cost.** As for an absent disk.
