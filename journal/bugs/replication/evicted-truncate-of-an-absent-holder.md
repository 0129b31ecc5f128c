# The record evicted the one truncate that an absent holder needed

- **Symptom.** After 129 missed truncates to ascending sizes, a backup kept the bytes of the first as unverified, and holes of an intact file read as `EIO`.
- **Cause.** The record evicted its oldest entry. The sizes ascend, so the first missed entry explains all bytes that the copy must drop.
- **Fix.** The primary notes its commit point whenever all holders are in sync, and evicts no oldest entry beyond it. The record then
  grows to 256, and evicts the 64th newest. At most 128 entries precede an absence, so the first missed one stays, also after a failover.
- **Rejected.** A record without a limit, because each truncate's mutation carries it whole. Each holder's position in the record,
  which is exact for overlapping absences too, but still not for a disk that has been replaced.
- **Test.** `MissedTruncatesTest`.
