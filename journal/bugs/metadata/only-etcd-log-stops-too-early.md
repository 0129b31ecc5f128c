# The member with the only etcd log stopped before its peers could join

- **Found by** CI: `RefusedClusterSendsNoSnapshotToPausedMember` failed once under ASan, at a load average of about 300 on 32 cores.
- **Symptom.** Two members had moved their old data aside. The third started five times in 70 s, and no quorum formed.
- **Cause,** from the log. An empty member can start only while another runs. That one stopped again after 6 s, and the supervisors' threads stalled for 8 s or more.
- **Fix.** While no peer has a log, the additional wait grows from 4 to 16 and 32 s.
- **Test.** `MemberWithTheOnlyLogWaitsLongerAfterEachFailedStart` covers the rule. The failure itself was not reproduced.
- **Cost.** A peer whose supervisor restarts in that time waits for the rest of it.
