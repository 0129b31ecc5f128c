# A wrong certificate file stopped a running server

- **Found by** an independent tester of the [renewal fix](revocation-after-a-renewal.md), a model. No release had the bug.
- **Symptom.** Servers exited within seconds after another server's certificate was copied over theirs. A writer whose certificate had
  been replaced by a read-only one lost its session at the next renewal.
- **Cause.** `ManagerLink` reconnected with any new serial number, and compared the file with its previous content instead of the
  connection's certificate.
- **Fix.** A server reconnects only with a certificate of the same name, and a writer only with a writable one. As before, a later
  reconnection for another reason uses the file.
- **Test.** `CertificateRenewalTest`.
- **Cost.** None.
