# A client stayed read-only after its certificate was restored

- **Found by** an independent tester of [the certificate fix](wrong-certificate-stops-a-server.md), a model. No release had the bug.
- **Symptom.** A reader's certificate is copied over a writer's, and the client reconnects for another reason. After its own
  certificate is restored, its changes still fail with `EROFS`.
- **Cause.** `ManagerLink` ignored the reader's file, and so saw no change when the previous one returned.
- **Fix.** It records the serial number of every file, and reconnects at each change to one that the node can use.
- **Cost.** One handshake with each manager after a restore, even if no connection has used the wrong file.
- **Limit.** `seamfs clients` still lists the session as read-only, because a read-only certificate opened it.
- **Tests.** `WriterReconnectsOnceItsCertificateIsRestored` and `test_client_writes_again_after_its_certificate_is_restored`.
