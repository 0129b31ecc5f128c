# A late release dropped the lock of a newer handle

- **Found by:** an independent tester of request histories, a model.
- **Symptom:** processes on two mounts repeated open, `flock`, update and close. On a busy machine both held the exclusive lock, and a saved update was lost. `F_OFD_SETLKW` did the same.
- **Cause:** the kernel derives the lock owner from the address of the open file description, and the next `open` reuses that address. RELEASE is asynchronous, so the unlock for the old handle could follow the new handle's request.
- **Fix:** the owner of a `flock` is the handle, which is never reused. FUSE does not tell OFD locks from process locks, so those keep the kernel's owner. The mount records each handle's range before it sends a request. A release unlocks only bytes that the owner has not requested through another handle, and submits the unlock under the same mutex.
- **Test:** `test_late_release_keeps_lock_of_newer_handle` keeps RELEASE in the kernel's queue. It forces the reuse of an owner, but not a release during the new request's round trip.
- **Failed attempt:** the first fix kept one bounding range for each handle. An independent tester, a model, showed that a closed handle's lock between two newer ones then stayed (`test_late_release_unlocks_bytes_between_newer_locks`).
- **Cost:** an OFD lock of the closed handle on bytes that the new handle has requested, even without success, and whose RELEASE is late, lasts until the new handle unlocks it or closes.

That cost has [ended](refused-lock-keeps-a-closed-lock.md).
