# A group of two waited if its newer copy had a corrupt chunk

- **Found by** the simulator, with seeds 7788 and 8831.
- **Symptom.** Both members of an in-sync set of two restarted. One had a write that the other lacked, in a chunk with a corrupt
  extent. The group waited for `seamfs accept-loss`, which then continued from the other member.
- **Cause.** Repair needed a copy of the same chunk version. The restart had erased the tail, which could derive one.
- **Fix.** [Versions of extents](replicas-damaged-in-different-extents.md#the-only-intact-copy-is-in-an-older-version-of-the-chunk)
  let the older copy repair the newer one, from which the group continues.
- **Rejected.** Taking the corrupt range from the older version if its bytes have the extent's CRC32C. Records that end with their
  own CRC32C all have the same one, so this can return old bytes.
- **Test.** `ColdStartOfTwoMembersRepairsNewestCopy`.
- **Open.** The group still waits if the corrupt bytes are those of the write that the other member lacks, so that no intact copy
  exists. Continuing from the other member, as a set of three does, is unsafe. The servers cannot tell this state from one in which
  the write was committed and that member lost its last frame, or is an old copy by less than 0.2 s. The write would then be erased
  without an operator (P9). With three members, two witnesses exclude that.
  `ColdStartOfTwoMembersAbandonsNewestCopyIfItIsCorrupt` is expected to fail.
