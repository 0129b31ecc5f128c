# A scrub erased findings that it could not check

- **Found by** a tester (a model). The missing stripe was a lead of a review by a model.
- **Symptom.** The only server with a file's bytes was replaced. The next scrub found three equal replicas, status became healthy, and the bytes read as zeros.
  Likewise, a scrub during the absence of any member of a stripe set erased `missing stripe`.
- **Cause.** A scrub erased all findings of a page, and added those that it found again. Whatever it could not see counted as repaired.
- **Fix.** A finding of missing bytes stores the IDs of the disks that had them. Without these disks, only the ranges that the primary now has are erased.
  A finding of 0.4.0 gets the disks of the holders that are down. A missing stripe stays until the chunk's stripes are located, or their loss is accepted.
- **The same mistake elsewhere.** The merger and the resync took corrupt bytes of the only source for a hole. Both now use placeholders for them.
- **Rejected.** Never erasing a hole from a finding: the list merges ranges to stay small, so true holes would fail for ever after every repaired difference.
- **Test.** `LastIntactCopyTest`, with the rules `D4.source`, `D4.corrupt`, `D2.corrupt` and `D4.unlocated`.
- **Cost.** 8 bytes for each file and source in the group's metadata. If the source is lost for good, the true holes inside a merged range read as `EIO` until a truncate or deletion.
