# A drain deleted the intact replicas of reported files

- **Found by** an independent tester of the operator's tools, a model. A patched build made one server lack chunks.
- **Symptom.** Status listed files whose replicas differed, yet `drain` succeeded. After three drains no replica had the chunks.
- **Cause.** A move copies the primary's replica and deletes another. Neither the command nor the planner looked at the findings.
- **Fix.** `drain` refuses. The manager also keeps the targets of every group on a disk that reports findings, which covers
  added servers and balancing. That lasts 10 s beyond the last report, and includes disks that have not reported to a new leader.
- **Test.** `GroupWithDifferingReplicasKeepsItsTargets` and `DrainIsRefusedWhileReplicasDiffer`, which failed without the fix.
  In the tester's script every drain is refused and every replica stays.
- **Cost.** Until the files are repaired or deleted, those groups do not leave a slow or full disk either.
- **Limit.** A move that began before the finding completes. A group with a disk that is out still moves. [Neither deletes the copy any more](surplus-copy-was-the-only-intact-one.md).
