# A client named `server-room` counted as a server

- **Found by** an independent tester of [the certificate fix](wrong-certificate-stops-a-server.md), a model.
- **Symptom.** The client did not reconnect after it had got a certificate of another name, so revoking the old one ended its session.
- **Cause.** `ManagerLink` tested only the prefix `server-`, whereas `init` reserves only that prefix with digits. `local up` made the
  same mistake, and tried to start such a client's directory as a node.
- **Fix.** Both require digits after the prefix.
- **Cost.** None.
- **Tests.** `ClientWhoseNameStartsWithServerReconnects` and `test_local_cluster_starts_beside_a_client_named_like_a_node`.
