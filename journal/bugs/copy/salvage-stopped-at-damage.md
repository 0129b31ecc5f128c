# Salvage stopped at the first damage, or forgot it

Found by a tester (a model).

- **Symptoms.** One sector with `EIO` ended `--salvage` and `--repair`, and so did one flipped bit in a manifest. A repeated salvage exited with 0, and its result verified.
  The manifest of a deleted partial copy made a new file of that name count as interrupted.
- **Causes.** Only wrong bytes counted as damage. Damage was counted when it was read, and the segment's token then skipped it. A manifest was not compared with its file's identity.
- **Fix.** A failed read is repeated block by block, and `--repair` writes an unreadable block whole. A damaged segment's token is marked, so each run reads and names it again without giving up a block that it has, and the manifest records `is_salvaged`.
  A damaged segment record is recovered from the data and the checksums that are left of it, a damaged `manifest.json` from the records, and a damaged `directory.json` from the listing.
- **Rejected.** Taking a segment without a record as it is, which would turn holes into zeros. A second file for each document, which doubles the syncs and does not help existing copies.
  Taking `EIO` from S3 for damage, since it is also the error of an outage.
- **Cost.** Only damaged pieces and segments are read twice.
- **Tests.** `test_copy_damage.py`.

## Three more documents

Found by a tester (a model). The tests are in `test_copy_recovery.py`.

- **A damaged `replaced/state_KEY`** stopped `--undo-since --salvage`, which was a regression. The state is now named as damage, and the other changes are undone. Its time is unknown, so it counts for any time.
- **A damaged record of an unassembled S3 copy** cost its whole segment, because only the record named the staged pieces. Recovery lists them, and takes the version with the most confirmed blocks. That reads each version of full length once.
- **A damaged record of a sealed copy in a cluster** could not be repaired, because writing it counted as a change of the copy. A record with the manifest's digest no longer does.
