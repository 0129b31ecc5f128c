# Closing a compressed `seamfs://` file hid a loss

- **Found by** a tester (a model).
- **Symptom.** On full disks, `with fs.open(path, "wb", compression="gzip")` raised nothing, and the file was empty.
- **Cause.** fsspec returns the compressor, which does not close its file. The file's finalizer did, and discarded the error.
- **Fix.** The driver returns a writer that closes both. Its first version lacked `seekable`, so UTF-16 text lost its byte order mark, which the next tester found.
- **Test.** `test_compressed_file_reports_a_failed_save`.
