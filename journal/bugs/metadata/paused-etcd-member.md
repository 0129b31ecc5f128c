# An old quorum beside a paused etcd member

- **Found by** the developers, from the code. It was then shown on real processes.
- **Symptom.** A rolled-back and a lagging member formed a quorum while the only current one was paused with its manager. After it
  resumed, service was refused for good. If the leader had discarded its old entries meanwhile, its snapshot replaced the current data.
- **Cause.** Logs were compared only between stopped members. Raft assumes that committed entries never differ.
- **Fix.** A running member stops if the others that run serve a lower revision, and the others then yield to its log. A snapshot could
  arrive before that. So a refusing leader sets `Head.is_refused`, and the two members then remove the one that is missing since
  their start. They also do so after 2,000 commits without a finished revision check, as when no server runs.
  etcd exits when it learns of its removal, and a rejoin adds the member again. The revision of a log ignores
  entries whose guard is no head of that log.
- **Rejected.** Removing the missing member in every cold start: it could not replace one of the other two when it returns. Stopping
  the old quorum: status could not name the refusal. A first test with an adopted member and a short log passed without the fix,
  because a member that has never served stops after 10 s.
- **Failed attempt.** Ignoring only entries with a lower revision. In one repeated run both sides led in the same term, and the
  current member appended to an old log. That log then claimed a revision that its database lacked, and the members restarted for ever.
  Requiring that both others serve: one can panic at the commit index of the resumed member, and then never rejoins.
  One run in nine then still ended without service: an old database stayed in the cluster beside two current ones, and the refusing
  manager went on committing in it alone. A member whose revision is below that of both others now copies their data
  (`MemberWithALowerRevisionThanBothPeersHasDiverged`). That cause was inferred from the logs.
  One run in 97 still failed: the resumed member's log was mixed with the old one, and etcd then exited at every start. In both failures
  the supervisor had removed an old member that had just crashed, instead of the paused one. It now removes only a member that was
  missing at every probe. That is not proven to be the whole cause, so the cluster test is marked as expected to fail, not strictly.
- **Test.** `test_old_etcd_members_yield_to_a_paused_manager`, and in `SupervisorTest`: `ClusterWithOldDataYieldsToPausedMember`,
  `RefusedClusterSendsNoSnapshotToPausedMember`, `MissingMemberIsRemovedAfterManyUnverifiedCommitsAndRejoins`
  and `EntriesOfAnotherHistoryDoNotChangeTheRevisionOfALog`. All failed without the fix.
- **Cost.** A field in the head. A removed member cannot form a quorum with one of the others until it has rejoined. An independent
  tester, a model, showed that this outlasts the refusal, and that the status does not name it. Adding the member back would not help,
  because a rejoin needs both others. The removal stays, since the overwrite that it prevents is worse.
- **Limit.** Two old disks that commit an abandoned revision skip still outrank the real ones, which are kept. The manager then
  refuses service until `seamfs recover`. No fix was attempted: the logs alone do not tell which of two skips the servers have seen.
  `StartModelTest.RecoversAfterOldDisksCommitAnAbandonedSkip` is expected to fail.

In 0.4.0 the test was split. Its mark had accepted any failed assertion, also that of the saved bytes, and a failure in one run of 100 cannot be a strict
expected failure. It had resumed the member as soon as the status named the refusal, which is when the supervisors start to remove that member.
It now waits until both old members have applied the removal, after which they exchange no entry with the resumed one.

`test_only_current_etcd_member_starts_with_its_removal_in_its_log` is the strict expected failure. It builds a state that the race can leave: the only current
log contains its own member's removal. That member then exits about a second after each start, and the others wait for its data, which stay intact.
The symptom is that of the rare failure, but that its mixed log held this entry is an inference. A fix must rewrite the membership of that member, and was not attempted.
