# Repair deleted the corrupt fragments of a retained stripe

- **Found by** a tester (a model), whose script is lost. A model confirmed it from the code and in the simulator.
- **Symptom.** A stripe stayed because a missing disk may refer to it. It was undecodable, so repair deleted each fragment that had a corrupt extent.
  The other extents of a data fragment are readable without decoding, and may be the only copy of saved records.
- **Cause.** The deletion was added on purpose, so that status would not count the fragment as damage without end. It took "cannot be repaired" for "is not needed".
- **Fix.** The deletion needs a proof that the stripe was never acknowledged: even with as many lost disks as it has parity, it has too few fragments, counting the corrupt ones.
  Otherwise the fragment goes with its stripe: when the disk has returned, after `accept-loss`, or with the file. Status says why it stays.
- **Failed attempt.** Removing the deletion altogether. One corrupt leftover of a dead writer then kept its server damaged, which `DeletesCorruptLeftoverAlthoughADiskIsAbsent` forbids.
- **Test.** `StripeIntegrityTest.CorruptFragmentOfARetainedStripeStaysUntilAcceptLoss`, with the rule `S4.unfinished`. It replaces a test that demanded the deletion.
- **Limit.** The proof fails if an undecodable stripe loses more disks than it has parity, one after another.
- **Cost.** Status is not healthy while such a fragment stays, and `maintenance` refuses. If an accepted loss covers the stripe, that lasts until its file is deleted.
