# A recovery revived the name of a deleted open file

- **Found by** an independent tester, a model.
- **Symptom.** A file was deleted without a trash while it was open. An inexact recovery from an earlier backup restored its name.
- **Cause.** The map, which every disk saves, had no record of the deletion until the last close.
- **Fix.** Such a deletion sets the same mark as one into the trash, so the recovery moves the file to `lost+found`.
- **Test.** `NameOfADeletedOpenFileDoesNotReturn`.
- **Cost.** One more record and map change for each deletion without a trash.
