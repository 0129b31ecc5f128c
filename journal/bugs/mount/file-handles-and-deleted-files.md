# File handles, the trash and pinned files

Found by testers (models), on b63f1d44. The tests are in `tests/cluster/test_mount_file_handles.py`.

| Symptom | Cause | Fix |
|---|---|---|
| `open_by_handle_at` wrote a file 5 s after its deletion, and the trash restored those bytes | The kernel sends no LOOKUP for a handle whose inode it caches, and only LOOKUP checked the link count | An open for writing and a truncate by path fail with `ESTALE` if the file has no name and this node does not have it open. `/proc/self/fd` still reopens an open one |
| `unlink` of an empty protected file failed with `EPERM` for 5 s after any `ESTALE` | Lookups then keep their files open, and that handle counted as another process | Such a handle is marked, and does not count. One on another node still does, for up to 5 s |

- **Cost.** An open for writing that races with a deletion is repeated by the kernel, as it is without a trash.

## Open: the root of a subdirectory mount

Its handle opens the root of whichever mount decodes it. `fuse_encode_fh` writes the node ID and the generation, which are 1 and 0 for every root (`fuse_get_root_inode`).
`fuse_get_dentry` finds that inode in the cache and sends no request, so the mount can neither translate nor refuse it. No fix was attempted.
`test_handle_of_a_subdirectory_root_opens_that_directory` is expected to fail.
