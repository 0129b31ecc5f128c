# Exchanged addresses erased stripes

- **Found by** an independent tester of the operator's procedures, a model.
- **Symptom.** Servers that restarted on each other's addresses lost saved stripes.
- **Cause.** A fragment request named no target. With an outdated address, repair listed one disk under two targets and deleted
  the only copy of a fragment as a duplicate. A client's hello named no target either, and could fence its connection to another one.
- **Fix.** Both carry `receiver_target`. Any other target closes the connection.
- **Cost.** One field in each batch; its effect on the rate is not measured. Nodes of 0.2.0 do not send it, so they stay unprotected.
- **Tests.** `OutdatedAddressTest`.
