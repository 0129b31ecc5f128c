# etcd's certificate expired without a warning

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** Renewing each manager on its own ended the expiry warning. After the old date and one restart, no manager led.
- **Cause.** `seamfs init` reissued only the deleted `seamfs.pem`, and neither the warning nor the metric covered `etcd.pem`.
- **Fix.** A missing `seamfs.pem` renews both. The leader warns of its `etcd.pem`, and each manager's metric is the earlier expiry.
  As with `seamfs.pem`, only the metric covers a standby.
- **Test.** `test_etcd_certificate_is_monitored_and_renewed_with_its_manager`.
- **Cost.** Each manager reads the file once a second.
