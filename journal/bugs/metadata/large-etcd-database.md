# Timeouts against a large etcd database

- **Found by** an independent tester of the metadata, a model, and by reading.
- **Symptom.** With 1.5 million names a cleanly stopped cluster never started again. After a NOSPACE alarm, a defragmentation of
  over 3 s made the manager defragment a second member beside the first, which ended the quorum.
- **Cause.** A member was killed after 10 s without a quorum, whatever it was doing. The request to defragment timed out after 3 s,
  and etcd goes on after that. The new test showed a third cause: a member does not answer while it loads, so after 3 s its partner
  forgot its log, and the two started in turn for ever.
- **Fix.** The supervisor reads the process's counters. CPU time before the member answers on its peer address restarts the timeout,
  and so does every 4 MiB of I/O. The monitor waits for a defragmentation while the member answers there. A supervisor keeps a
  peer's last summary, and starts its own member also in the first 3 s in which that peer does not answer.
- **Failed attempt.** A further 0.2 s per MiB of the database. It assumes a speed, and gives nothing to an empty member that receives
  a snapshot. It remains as the time for a slower peer, whose progress a supervisor cannot see.
- **Test.** In `SupervisorTest`: `ColdStartWaitsWhileMembersLoad`, `EmptyMemberStartsBesideOneThatLoadsSlowly` and
  `MemberWithoutQuorumRunsWhileItTransfersData`, and `SlowDefragmentationTest.NextMemberWaitsForThePreviousOne`, which all failed without the fix.
- **Cost.** A member that loops before it has loaded is no longer killed. The others treat it as missing.

Since 0.4.0 the manager [never defragments](defragmentation-crashes-etcd.md), and the wait and its test are gone.
