# Parity was computed from a wrong data fragment

- **Found by** a tester, a model, who changed one byte of a data fragment and stored a matching checksum.
- **Symptom.** A rebuild stored wrong parity. A scrub replaced all correct parity, after which the saved bytes could not be read.
- **Cause.** The manifest has no checksums of parity, so a parity fragment is only as right as its sources, and nothing compared those with the manifest.
  The scrub had always trusted the data. Partial sums added a second way: a holder multiplied cached bytes, whose checksum the destination no longer saw.
- **Fix.** A holder verifies its fragment against the manifest before it adds it to a sum, signs it, or vouches for it before a duplicate is deleted. It reports a mismatch as corruption.
  The rebuild of parity and the scrub then fail, and are repeated when the data has been repaired. The scrub had skipped such a stripe.
- **The fallback.** If a chain failed for another reason, the destination decoded parity from sources that had only their own checksums. It now decodes
  every data fragment from them, compares these with the manifest and computes the parity from the result. After a mismatch it omits one source at a time.
  That multiplies the coding work of this rare path by k + 1, and reads no further byte.
- **Wrong parity as a source** (J3 of a later review by a model). A chain that included wrong parity, as from a modified client, passed its error to the rebuilt parity.
  That needs a data fragment that cannot be rebuilt first, as while its holder is absent. Such a rebuild now takes the fallback, so its destination receives k fragments instead of one.
  `ParityIsNotRebuiltFromWrongParity` shows it, with the rule `S4.parity_source`.
- **Tests.** `RepairCostTest.ParityIsNotRebuiltFromWrongData`, `ParityIsNotDecodedFromWrongDataAfterAFailedChain`, `ScrubKeepsTheParityOfWrongDataAndRepairsTheData`, `ScrubChecksTheParityOfAStripeAfterTheRepairOfItsData`.
