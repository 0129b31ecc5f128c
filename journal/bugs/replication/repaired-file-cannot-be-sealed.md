# A repaired survey could not be sealed with `--check`

- **Found by** a tester (a model).
- **Symptom.** After `accept-loss`, `salvage`, a rewrite of all records and a truncate, `holes` found the file complete and `seal --check` failed with `EIO`.
- **Cause.** The search for a hole failed for every listing below the end of the loss, even one without a hole.
- **Fix.** It fails only if the hole itself may be lost bytes. The check reads all extents below the end of the loss, so outdated bytes still fail it.
- **Test.** `test_repaired_file_can_be_sealed_and_an_outdated_one_cannot`.
- **Cost.** Sealing such a file reads it twice.
