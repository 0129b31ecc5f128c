# Parity was computed from a wrong data fragment

- **Found by** a tester, a model, who changed one byte of a data fragment and stored a matching checksum.
- **Symptom.** A rebuild stored wrong parity. A scrub replaced all correct parity, after which the saved bytes could not be read.
- **Cause.** The manifest has no checksums of parity, so a parity fragment is only as right as its sources, and nothing compared those with the manifest.
  The scrub had always trusted the data. Partial sums added a second way: a holder multiplied cached bytes, whose checksum the destination no longer saw.
- **Fix.** A holder verifies its fragment against the manifest before it adds it to a sum, signs it, or vouches for it before a duplicate is deleted. It reports a mismatch as corruption.
  The rebuild of parity and the scrub then fail, and are repeated when the data has been repaired. The scrub had skipped such a stripe.
- **Left.** If a chain fails for another reason, the destination decodes parity from sources that have only their own checksums.
- **Tests.** `RepairCostTest.ParityIsNotRebuiltFromWrongData`, `ScrubKeepsTheParityOfWrongDataAndRepairsTheData`, `ScrubChecksTheParityOfAStripeAfterTheRepairOfItsData`.
