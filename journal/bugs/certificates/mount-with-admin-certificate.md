# A mount with admin.toml hung

- **Found by** an independent tester of the guards, a model.
- **Symptom.** In 0.2.0 the mount succeeded, and then `cat`, `ls -l`, `holes` and `extents` waited for ever.
- **Cause.** The servers refuse the admin certificate, and the client reconnects without limit.
- **Fix.** The manager's replies say that the certificate is an admin's. `Client::check_data_access` then fails opens and size queries with `EACCES`.
- **Test.** `test_admin_certificate_is_refused_instead_of_waiting`. The fix is older than the test, which has not been run without it.
- **Cost.** None.
