# Cached reads of a sparse file made writes fail

- **Found by** an independent tester of the C API and Python, a model.
- **Symptom.** A client with a cache of 2 GiB read a file in which every other small record was written. More than half of its later
  writes failed with `ENOBUFS`, also those to other files.
- **Cause.** A read lease has one window for each extent, and read and write leases share a session's limit of windows in a group.
- **Fix.** A read gets no lease once the session has half of that limit. It still returns its bytes.
- **Test.** `LeaseTest.ReadLeasesLeaveWindowsForWriteLeases`, which failed without the fix.
- **Cost.** A client caches at most 65,536 extents of a group, instead of 131,072.
