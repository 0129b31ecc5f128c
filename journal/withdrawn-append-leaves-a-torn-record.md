# A withdrawn append left a torn record

- **Found by** an independent reviewer of [the previous fix](failed-append-saved-later.md), a model. No release has the bug.
- **Symptom.** On full disks, 20 of 40 failed appends across a chunk boundary left half a record, 12 of them after zeros.
  Every later record was misaligned.
- **Cause.** One group had saved its part, and the append withdrew the other.
- **Fix.** An append withdraws its bytes only if none is saved. Otherwise it fails with `ENOSPC` and its rest is saved later, as in 0.2.0.
- **Rejected.** Returning success, because an append is saved on return. Waiting for space, because the kernel's inode lock
  would keep that node from truncating or deleting the file that fills the disks.
- **Test.** `PartlySavedAppendLeavesNoTornRecord` failed without the fix. It replaces a test that required the torn record.
- **Cost.** A retry of such an append stores the record twice. `RetryOfAPartlySavedAppendStoresOneRecord` is expected to fail.
