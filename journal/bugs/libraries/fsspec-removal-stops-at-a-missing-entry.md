# zarr's overwrite kept old chunks

- **Found by** a tester (a model).
- **Symptom.** After `overwrite=True` in zarr 3, the new array had 53 of 100 old values, if another node had removed one entry meanwhile.
- **Cause.** The driver's recursive `rm` stopped at that entry's `FileNotFoundError`, which zarr takes for an absent tree.
- **Fix.** An entry below the root may be absent.
- **Test.** `test_recursive_removal_passes_an_entry_that_has_vanished`.
