# A recovery left a running server marked as removed

- **Found by** a developer, a model, by reading, and reproduced in the simulator.
- **Symptom.** An operator removed a server that was cut off. Its link returned after etcd was lost, and `seamfs recover` from an older
  backup made it a member again. The map showed it as up and removed. After its next failure, `remove-server` would skip it, and status
  would take it for retired.
- **Cause.** `recover_targets` set `is_up` and left `is_removed`. Only `ServerRegistry::mark_up` cleared that, and never ran for a
  process that was already up.
- **Fix.** The recovery clears `is_removed` of every disk that answers it.
- **Test.** `RemovedServerThatReturnsForTheRecoveryIsNoLongerRemoved` failed without the fix.
- **Cost.** None.
