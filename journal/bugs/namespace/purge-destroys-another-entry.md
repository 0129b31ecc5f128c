# A purge destroyed the file of another trash entry

- **Found by** a tester (a model).
- **Symptom.** `/scratch` had hard links to `/results`, and was deleted last. After `trash purge /scratch`, the listed files of `/results` could not be restored. A permanent deletion did the same.
- **Cause.** Only the entry of the last name kept the file, and nothing recorded the other entries. A test asserted that.
- **Fix.** The entries of a file form a doubly linked list in the keys `trash_neighbors/`. When the newest one goes, the previous one keeps the file and is measured again.
- **Rejected.** A list in one record has no bound, since a program can link and unlink a name for ever. A count does not tell which entry takes over the space.
- **Tests.** `HardLinkTest.FileLivesUntilItsLastEntryIsPurgedInAnyOrder`, `PermanentRemovalOfTheLastNameKeepsAnEarlierOneRestorable` and two more.
- **Cost.** One more key is read with each entry, and written for files with several entries. Entries of 0.4.0 are in no list.
- **Review.** The list operations abort on a cache miss, so another model traced each to its prefetch and wrote `TrashModelTest`: random links, deletions, replacements, purges, restores,
  expiry and failovers with `cache_bytes = 0`. Neither found a bug. 40 seeds of 300 steps passed, and CI runs four. Its calls are sequential, and its files are closed and not empty.
  It fails without the prefetch in `find_origin`, and without `M9.last_name` or `M9.earlier_name` in 10 and 7 of 10 seeds.
