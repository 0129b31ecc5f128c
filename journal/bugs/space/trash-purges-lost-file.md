# The trash purged a file whose size was unknown

- **Found by** an independent tester of the operator's tools, a model, by reading.
- **Symptom.** After `seamfs accept-loss`, a deleted file whose bytes were all on the lost disks left the trash within seconds.
  Its tombstone would have erased the bytes on a disk that returned.
- **Cause.** The trash purges empty files, and took the size that the remaining copies reported for the real one.
- **Fix.** A file that existed at an accepted loss is never purged as empty. It expires like any other.
- **Test.** `FileWhoseBytesAreLostIsNotPurgedAsEmpty`.
- **Cost.** Empty files from before the loss stay in the trash for the retention time.
