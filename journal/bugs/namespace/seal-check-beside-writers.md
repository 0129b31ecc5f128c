# `seal --check` sealed a file with holes

- **Found by** an independent tester of the clients, a model.
- **Symptom.** Without `--records` and beside running writers, the command exited with 0 and left a sealed file with holes.
- **Cause.** The check covered the size at its start, and ran before the seal. The seal then saved later records too.
- **Fix.** The request names the checked size. Once the seal has saved all accepted writes, the manager asks the primaries for the
  size, and lifts the seal again if the file is larger. The client repeats the check after the seal, which detects a truncate.
- **Rejected.** Sealing first and checking afterwards. Only an admin could lift the seal of an incomplete file.
- **Tests.** `test_seal_check_fails_if_the_file_grows` and `SealFailsIfAcceptedWritesExceedTheCheckedSize`.
- **Cost.** The check runs twice. Without `--records`, the seal waits until every group has a primary.
