# A truncate does not confirm the size of a protected file

- **Found by** independent testers of the operator's tools and of the clients, both models.
- **Symptom.** After `accept-loss` and `salvage`, `truncate -r FILE FILE` exits with 0 on a protected file. Appends and reads past
  the end still fail with `EIO`. This also occurs on an untraced mount. An unprotected file is repaired.
- **Cause.** After `EPERM`, `Client::send_truncate` retries with `is_grow_only`, for which `TruncationTable` skips `limit_file_loss`.
- **Rejected.** Calling `limit_file_loss` for every grow-only truncate: `fallocate` sends those too, and would hide a lost end of the file.
- **Fix.** That retry sets `confirms_size`, for which the manager limits the loss. The mount cannot tell an untraced `ftruncate` to
  the present size from the kernel's rollback of a failed write. It sends `confirms_size` if the program is `truncate`, which
  never writes. For any other program, or one that `/proc` hides, the call fails with `EIO`. A truncate by path works there.
- **Cost.** One field in the request and one in `TruncationRecord`. A manager of 0.2.0 ignores them.
- **Tests.** `SalvagedFileTest.TruncateConfirmsTheSizeOfAProtectedFile` failed without the fix.
  `ExtensionConfirmsTheSizeOnlyOnRequest` covers the calls behind `fallocate` and the untraced `truncate`.
