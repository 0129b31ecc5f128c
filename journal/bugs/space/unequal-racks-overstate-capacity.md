# Unequal racks overstated the capacity

- **Found by** an independent tester, who printed the planned sets of racks of different sizes.
- **Symptom.** With racks of 40, 40, 40 and 10 hosts, `df` promised 11.5% more file bytes than the sets' codings store, and reservations set aside that much too little.
  With four racks of 20 and two of 5, it was 5%.
- **Cause.** The capacity assumed the widest coding of any active set. A small rack is missing from some [overlapping sets](../../decisions/overlapping-sets.md), which are then narrower, and writers use all sets alike.
- **Fix.** The capacity is the harmonic mean over the active sets' codings.
- **Test.** `CapacityCountsTheNarrowerSetsOfUnequalRacks`.

Adding the small rack's hosts to every set would make the widths equal, but puts those hosts into nearly every stripe, and into any number of sets.
