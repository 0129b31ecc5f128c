# `glob` omitted a whole directory

- **Found by** a tester (a model).
- **Symptom.** dask read half of the rows of `lines/*/*.csv`, without an error, while another node made and removed a subdirectory, or if one symbolic link had a forbidden target.
- **Cause.** `ls` failed for one entry's `ESTALE` or `EACCES`, and fsspec's `walk` [takes every `OSError` for an empty directory](zarr-takes-errors-for-missing-chunks.md).
- **Fix.** `ESTALE` is retried, because it can also mean that the name has been replaced. A link with a forbidden target is listed as a link. Other errors now pass through `walk`.
- **Test.** `test_glob_keeps_the_files_beside_a_stale_or_forbidden_entry`.
