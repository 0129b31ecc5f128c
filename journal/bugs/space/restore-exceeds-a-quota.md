# A restore put 60 MB into a quota of 2 MB

- **Found by** a tester (a model).
- **Cause.** The check used the file's charge, which is 0 outside all quotas.
- **Fix.** It uses the trash's measurement, and the restore waits for that.
- **Test.** `QuotaTest.RestoreChargesFilesThatWereDeletedOutsideAllQuotas`.
- **Cost.** Such a restore waits up to 2 s after the deletion, and while the measurement lacks a primary.
