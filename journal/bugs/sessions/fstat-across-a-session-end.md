# `fstat` succeeded on a handle whose session had ended

- **Found by** an independent tester who checked recorded histories, a model.
- **Symptom.** `fstat` returned a size on a handle whose other calls failed with `EIO`. That size lacked the handle's own writes.
- **Cause.** A size query that is in progress when the session ends is repeated in the next session, which is right only for `stat`
  by path.
- **Fix.** `get_file_attributes` fails with `EIO` if the session has changed when the result arrives.
- **Test.** `SessionLimitsTest.SizeQueryOfAHandleFailsIfItsSessionEndsMeanwhile`, which failed without the fix.
- **Cost.** None.
