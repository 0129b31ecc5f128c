# An open deleted file counted as free space

- **Found by** an independent tester of the clients, a model.
- **Symptom.** After `unlink`, `statfs` showed the space of a file that was still open as free. A reservation of it succeeded, and
  writes within that reservation got `ENOSPC`.
- **Cause.** The whole trash counted as free, but the trash purges no open file for its space. Such a file was also measured only
  once, although it could still grow.
- **Fix.** A file that has a handle when it is measured is left out of the sum, and is measured again once it is closed. A record
  lets a new leader find it.
- **Tests.** `test_open_deleted_file_is_not_free_space` and `DeletedFileIsFreeSpaceOnceItIsClosed`.
- **Cost.** One record for each such file. Its space counts as free up to 1.5 s after the last close.
