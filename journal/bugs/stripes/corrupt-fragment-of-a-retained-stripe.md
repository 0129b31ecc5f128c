# A disk was "repairing" for good

- **Found by** a tester, a model, who cut the power during writes and corrupted one disk.
- **Symptom.** Status never became healthy, and `maintenance` refused. No saved byte was affected.
- **Cause.** An unreferenced stripe of 2 + 2 had one intact and one corrupt fragment, and was kept because a missing disk might refer to it.
  Nothing could decode it. Repair deleted such a stripe only if it had fewer than k fragments, counting the corrupt ones.
- **Rejected.** Counting only intact fragments and deleting the whole stripe: a returning disk can bring the reference and a fragment, which
  with the intact one would have sufficed. Hiding the fragment from status: its segment would stay marked as damaged.
- **Fix.** Repair deletes only the corrupt fragments of an undecodable stripe that no present replica refers to. It does not while a member
  is absent, or while the set has lost more disks than its parity and no operator has accepted that.
- **Tests.** `IrreparableFragmentOfARetainedStripeIsDeleted`. `RepairEndsWithACompleteStripeOrAValidReason` checks it for every placement, and that no kept stripe is deleted whole.
