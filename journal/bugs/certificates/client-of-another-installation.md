# A client changed the files of another installation

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** A cluster started on empty directories, a mount joined it, and the original directories returned. The mount's open
  directories and files then named original ones, and a truncate erased saved data.
- **Cause.** Inode and session IDs start at the same values in each installation, and a client accepted any leading manager.
- **Fix.** The greeting identifies the installation. A client sends no call to another one, and stops with `ESTALE` once it serves.
- **Test.** `test_client_does_not_act_on_another_installation`.
- **Cost.** The greeting's `request_id`, which older programs ignore, is no longer 0. A client that connects before a new cluster
  serves reconnects once.
- **Limit.** Clients and managers of 0.2.0 make no comparison. Servers make none either: until the client reaches the manager,
  they rely on the signatures of layouts, which fragment reads do not carry.
