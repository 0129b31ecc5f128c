# zarr read zeros through `seamfs://`, and saved them

- **Found by** a tester (a model).
- **Symptom.** A forked worker read zeros while the managers restarted, or after `authorize` withdrew its access. An update of one row succeeded and erased the chunk's other 9,900 values.
- **Cause.** The driver raised `ConnectionError`, on the assumption that zarr takes only `FileNotFoundError` for a missing chunk. That holds for zarr 3 alone:

  | Caller | Swallows |
  |---|---|
  | zarr 2.13, `FSStore.__getitem__` and `listdir` | Every `OSError` |
  | fsspec's `FSMap.getitems`, which zarr 2 calls with `on_error="omit"` | Every exception that `cat` returns |
  | fsspec's `walk`, and so `find`, `glob` and dask's patterns | Every `OSError` of `ls` |
  | zarr 3.4 | Only the three errors of absence |

- **Fix.** `cat` and `ls` raise `StorageError`, which is no `OSError`, for everything but absence, and `cat` does so whatever `on_error` says. A process whose parent has connected
  with the same cluster file repeats its connection through an outage. A first connection still fails, so that a wrong address gives an error.
- **Rejected.** A subclass of `FSMap` would have kept `OSError` for `cat` and `ls`, but `fsspec.get_mapper` constructs the base class without asking the driver.
  Giving the `ConnectionError` its errno made `exists` take a missing cluster file for a missing file, which an old test caught.
- **A regression,** found by the next tester: `glob` failed at a private directory that its pattern could not match, because fsspec lists all directories to the pattern's depth.
  Such a directory's error is now ignored.
- **Tests.** `test_fsspec_errors.py`. Its first five tests failed before.
- **Cost.** Programs that catch `OSError` around `cat` or `ls` must also catch `StorageError`. `find` fails at a directory that it may not list.
- **Left.** fsspec's `FSMap.__delitem__` turns every exception of `rm` into `KeyError`, and `clear` ignores all, for every driver. zarr 2 then takes a refused deletion of a chunk for a successful one. No exception type avoids that.
  `test_refused_deletion_of_a_chunk_is_an_error` is expected to fail.
