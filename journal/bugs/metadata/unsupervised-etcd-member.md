# A running etcd member without its manager

- **Found by** an independent tester of the metadata, a model.
- **Symptom.** One manager had crashed or was paused, and its etcd member still ran. After a restart of the other two managers,
  neither started its member.
- **Cause.** They waited without a limit for the running member to stop and report its log. Only its manager stops it.
- **Fix.** After 10 s the member with the newer log of the two starts beside it. The newest of all three logs is then in that pair,
  and Raft elects it. The other one rejoins, or starts 10 s later if the pair has no quorum.
- **Rejected.** Starting both, as beside a missing member: an old and a lagging log could outvote the running one.
- **Test.** `SupervisorTest.ColdStartBesideUnsupervisedMemberKeepsItsWrite` and
  `StartDecisionTest.NewerLogStartsFirstBesideUnsupervisedMember`, which both failed without the fix.
- **Cost.** None. Such a start takes about 10 s, against 3 s beside a missing member.
