# A truncate does not confirm the size of a protected file

Open. No fix was tested.

- **Found by** independent testers of the operator's tools and of the clients, both models.
- **Symptom.** After `accept-loss` and `salvage`, `truncate -r FILE FILE` exits with 0 on a protected file. Appends and reads past
  the end still fail with `EIO`. This also occurs on an untraced mount. An unprotected file is repaired.
- **Cause.** After `EPERM`, `Client::send_truncate` retries with `is_grow_only`, for which `TruncationTable` skips `limit_file_loss`.
- **Rejected.** Calling `limit_file_loss` for every grow-only truncate: `fallocate` sends those too, and would hide a lost end of the file.
- **Test.** `SalvagedFileTest.TruncateConfirmsTheSizeOfAProtectedFile` is expected to fail. `TruncateConfirmsTheSize` is its control.
