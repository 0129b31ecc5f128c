# An old disk passed for the member that lags

- **Found by** reading, and then forced on real processes.
- **Symptom.** One member of four lags, and the managers have not learned of the last commits. Two other members return with blank disks, and
  the third with an old copy. `seamfs accept-loss` announced a copy that "has all saved data", and the file had 40,000 of its 60,000 saved
  bytes, without an error. With three blank disks the command reported the loss.
- **Cause.** At most one member lacks any commit, so a present member that is behind a witness was taken as proof that the witness had not
  lagged. A disk that is behind because it is old proves nothing. The same count let a recovery continue from two old disks and the
  lagging member before the fourth had started.
- **Fix.** Each copy stores the trim version of its tail, which every member has had durably. A member below that of a witness is not counted.
- **Rejected.** Counting only witnesses needs no stored version. But a power loss that destroys two servers would then report a loss in each group
  whose other two members are a known commit apart.
- **What remains.** A disk that was copied after the lagging member last heard of a commit is undetectably old, as in a group of three.
- **Tests.** `QuorumTest.OldDiskDoesNotPassForTheLaggingMember`, `QuorumTest.TwoOldDisksAndTheLaggingMemberWaitForTheFourth` and `test_lagging_member.py`.
