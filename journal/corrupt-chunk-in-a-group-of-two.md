# A group of two waits if its newer copy has a corrupt chunk

Open. No code was changed: the two fixes below were examined and are unsafe.

- **Found by** the simulator, with seeds 7788 and 8831.
- **Symptom.** Both members of an in-sync set of two restart. One has a write that the other lacks, in a chunk with a corrupt
  extent. The group waits for `seamfs accept-loss`, which then continues from the other member.
- **Cause.** Repair needs a copy of the same chunk version. The restart has erased the tail, which could derive one.
- **Rejected.** Continuing from the other member, as a set of three does. The servers cannot tell this state from one in which the
  write was committed and that member lost its last frame, or is an old copy by less than 0.2 s. The write would then be erased
  without an operator (P9). With three members, two witnesses exclude that.
- **Rejected.** Taking the corrupt range from the older version if its bytes have the extent's CRC32C. Records that end with their
  own CRC32C all have the same one, so this can return old bytes.
- **Left to try.** A version for each extent in the index would show that the corrupt extent is older than the missing write. That
  changes the disk format, and the group would still wait if the write itself is corrupt.
- **Test.** `ReplicatorTest.ColdStartOfTwoMembersAbandonsNewestCopyIfItIsCorrupt`, which is expected to fail.
