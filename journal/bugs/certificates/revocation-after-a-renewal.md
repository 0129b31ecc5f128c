# After a renewal, `revoke` acted on the wrong certificate

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After `init --renew` without a restart, revoking a node's current certificate had no effect. Revoking the replaced
  one ended the client's session, or stopped the server.
- **Cause.** The manager knows the serial number of a connection's handshake, and nodes kept that connection after a renewal.
- **Fix.** `ManagerLink` connects again, and uses the old connection until the new one is greeted. The manager saves the session's
  new serial number. A change to a read-only certificate causes no reconnection, which would lose unsaved writes, and needs a restart.
- **Test.** `test_revocation_follows_a_renewal_without_a_restart`.
- **Cost.** A renewal costs each node one handshake with each manager. Nodes of 0.2.0 still need a restart before a revocation.
