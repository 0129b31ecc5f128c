# Splices, mappings and asynchronous reads end at a stale size

Open. `test_sendfile_sees_remote_growth` is expected to fail. [A related case](../namespace/stale-size-after-unseal.md) is fixed.

- **Found by** the developers, from the kernel's source.
- **Symptom.** After another node's synced growth, these calls end at the old size until an `fstat`, a lock or the periodic refresh.
- **Cause.** `fuse_direct_IO`, `filemap_splice_read`, `generic_copy_file_checks` and `filemap_fault` compare the offset with the
  cached size and return before any request. The mount can neither delay nor fail such a call.
- **Failed attempt.** A cached size above every file size makes the kernel ask, but [broke `SEEK_END`](../../decisions/kernel-caches.md#sizes) and
  let `sendfile` pass the end. That attempt is older, and was not repeated.
- **What a fix needs.** The kernel must have the new size before the writer's call returns. A read lease cannot do that: it is
  revoked when the writer gets its lease, before the size is known, and that lease covers many later writes. Each extending write would
  instead have to wait for every node that has the file open for reading, under a new kind of lease in all of the file's groups.
  That is possible, but puts a round trip to all readers into each record of a survey. It has not been built.
