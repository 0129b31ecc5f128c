# A drain left the fragments of lost stripes behind

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Three of eight servers were given up with `accept-loss`, and a fourth was drained and removed. When one of the three returned,
  1 to 3 MiB stayed unreadable until the drained server started again, in 4 of 11 runs.
- **Cause.** If every other failure domain has a fragment of a lost stripe, the draining member's has no destination, and the stripe
  cannot be rewritten. Repair counted such a stripe as finished, so the manager removed the member.
- **Fix.** The stripe stays incomplete, so the drain waits. `seamfs status` names the inode and the remedies.
- **Test.** `DrainWaitsForADestinationForFragmentsOfLostStripes`.
- **Cost.** Such a drain needs another server, a returned disk or the deletion of the file, also from the trash.
- **Regressions.** The fix [blocked `accept-loss`](../servers/drain-blocks-accept-loss.md) and gave [incomplete advice](../space/drain-advice-omits-the-trash.md).
- **Later fixes** cover the [stripes of a lost group](drain-after-a-lost-group.md) and a [stopped server](drain-of-a-stopped-server.md).
