# A stall of 2 s fails a lookup of a moved directory

- **Found by** a developer, a model, who paused the managers for 2.2 s at random times during the tests of renames.
- **Symptom.** Another node has moved a directory, and the mount cannot move its dentry within 2 s, because the managers stall or
  a blocked call holds the old parent's lock. A call through the new path then fails with `ESTALE`. It works when repeated later.
- **Cause.** The kernel only tries the locks for the move, and repeats the call once. In between, the mount retries for 2 s.
- **Open.** The caller may itself hold one of those locks, and the mount cannot tell that from another holder. Without the timeout such a
  call would never return, and a longer one only moves the limit. No fix was tried.
- **Test.** `test_open_in_a_directory_that_was_moved_from_a_blocked_parent` is expected to fail.

With [revocable inode leases](../../decisions/revocable-inode-leases.md) the move needs no directory listing. Its attempts now go on
while another request holds the kernel's lock, and one more follows once a manager answers. The blocked parent's test passes. The
stall has no test.
