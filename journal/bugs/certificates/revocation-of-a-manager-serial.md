# `revoke` reports success for a manager's serial number

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** The command prints that the certificate is revoked, and the manager keeps serving. It refuses the same certificate's PEM file.
- **Cause.** A serial number does not tell the role, and the leader knows only its own certificate.
- **Fix.** The command connects to every manager, and refuses the serial number of a certificate that one presents.
- **Tests.** `test_revoke_refuses_the_serial_of_a_manager` fails without the fix. `test_revoke_works_while_a_manager_is_down`
  shows that an unreachable manager prevents no revocation.
- **Cost.** A paused or partitioned manager delays a revocation by serial number for the connect timeout, 10 s by default.
- **Limits.** The serial number of an unreachable manager is accepted with a warning, and that of a manager's earlier certificate without one.
