# Deleted bytes in the tail segment did not become free

- **Found by** `test_open_deleted_file_is_not_free_space`, after the space ledger was merged.
- **Symptom.** On six disks of 256 MiB, `df` showed 392 MiB, then 222 with a file of 160 MiB, and only 337 after its deletion.
- **Wrong guesses.** That the new inode leases kept the file declared, and that the trash measured it wrongly. The trash was empty: the file had been purged.
- **Cause.** The ledger debits the written part of the tail segment, which 0.3.0 had ignored. Only full segments count as reclaimable, so up to
  one segment for each disk stayed debited after its bytes were deleted.
- **Fix.** The tail's removed extents count as free. A write that uses this space either fits the tail, which is allocated, or fills it, after which it can be compacted.
- **Rejected.** Debiting only the tail's live bytes, which would omit the headers of small records.
- **Cost.** Eight bytes of memory for each segment.
