# A running node kept the ticket keys of its replaced private key

- **Found by** an independent tester of TLS resumption, a model.
- **Symptom.** After a renewal, a running node still resumed the tickets of its previous key. After its next restart, it resumed none that it had issued since.
- **Cause.** The ticket keys derive from the private key, but a renewal replaced only the certificate and the key in the live context. A ticket
  contains the peer's certificate, which a resumption does not verify. So a leaked key stayed valuable after its replacement and revocation.
- **Fix.** A renewal replaces the ticket keys too.
- **Cost.** Each peer's next handshake with a renewed node is a full one.
- **Tests.** `RenewalOfARunningServerReplacesItsTicketKeys`.
