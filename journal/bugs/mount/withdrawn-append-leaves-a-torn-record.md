# A withdrawn append left a torn record

- **Found by** an independent reviewer of [the previous fix](failed-append-saved-later.md), a model. No release has the bug.
- **Symptom.** On full disks, 20 of 40 failed appends across a chunk boundary left half a record, 12 of them after zeros.
  Every later record was misaligned.
- **Cause.** One group had saved its part, and the append withdrew the other.
- **Fix.** An append withdraws its bytes only if none is saved. Otherwise it fails with `ENOSPC` and its rest is saved later, as in 0.2.0.
- **Rejected.** Returning success, because an append is saved on return. Waiting for space, because the kernel's inode lock
  would keep that node from truncating or deleting the file that fills the disks.
- **Cost.** A retry of such an append stored the record twice, until [the next fix](retried-append-stored-twice.md).
- **Test.** `PartlySavedAppendWaitsForSpaceAndStoresOneRecord` checks that the record is whole.
