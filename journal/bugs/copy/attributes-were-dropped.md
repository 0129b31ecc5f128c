# Attributes were dropped with exit status 0

- **Found by** a tester (a model).
- **Symptom.** A growing file's copy in a cluster was root's and unprotected. Corrected attributes never reached a sealed copy. A directory of another user did not become write-once.
  `trusted.` and `security.` attributes were omitted, and `verify` ignored owners, modes and protections.
- **Cause.** Attributes were set only at the completion, `EPERM` and a seal counted as success, and nothing read them back.
- **Fix.** A saved copy gets them at once, except the seal. They are read back and compared, and the manifest records those that the copy has, for `verify`.
  A pass lists the changes again if it finds a new protection, which would otherwise lock out a write that the listing had missed.
- **Test.** `test_copy_completion.py`.
- **Cost.** Up to three more calls to the manager for a new file.

## Regression: a release's sealed copy failed in each run

- **Found by** a tester (a model). Release 0.4.0 had sealed the copy without its `trusted.` attribute, which the new check required.
- **Fix.** The first run records such attributes in `omitted_attributes`, and each run names them until an `unseal` lets it set them. An attribute that is added later still fails.
- **Test.** `test_sealed_copy_of_a_release_may_lack_a_trusted_attribute`.
