# A purge destroyed the file of another trash entry

- **Found by** a tester (a model).
- **Symptom.** `/scratch` had hard links to `/results`, and was deleted last. After `trash purge /scratch`, the listed files of `/results` could not be restored. A permanent deletion did the same.
- **Cause.** Only the entry of the last name kept the file, and nothing recorded the other entries. A test asserted that.
- **Fix.** The entries of a file form a doubly linked list in the keys `trash_neighbors/`. When the newest one goes, the previous one keeps the file and is measured again.
- **Rejected.** A list in one record has no bound, since a program can link and unlink a name for ever. A count does not tell which entry takes over the space.
- **Tests.** `HardLinkTest.FileLivesUntilItsLastEntryIsPurgedInAnyOrder`, `PermanentRemovalOfTheLastNameKeepsAnEarlierOneRestorable` and two more.
- **Cost.** One more key is read with each entry, and written for files with several entries. Entries of 0.4.0 are in no list.
