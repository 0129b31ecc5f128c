# `revoke` reports success for a manager's serial number

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** The command prints that the certificate is revoked, and the manager keeps serving. It refuses the same certificate's PEM file.
- **Cause.** A serial number does not tell the role, and the leader knows only its own certificate.
- **Open.** No fix was attempted. The command would have to read each manager's certificate from its outgoing connections,
  which the transport does not expose.
- **Test.** `test_revoke_refuses_the_serial_of_a_manager` is expected to fail.
