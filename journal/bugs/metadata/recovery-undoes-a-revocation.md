# `recover` undid a revocation, and forgot the names of writers

- **Found by** a tester (a model).
- **Symptom.** A certificate was revoked while the servers were stopped, and etcd was then lost. `recover` reported every acknowledged change, and the certificate worked again.
  After an inexact recovery, `extents` called the writers of all connected clients unknown.
- **Cause.** Only changes of the namespace waited for the servers (M7), and a revocation alone did not make a server save its map. The recovery erased the sessions without their history records.
- **Fix.** `revoke`, `drain` and `salvage` wait as well, and servers save revocations. The recovery writes the history records.
- **Later.** The [other four commands](recovery-undoes-accept-loss.md) wait too.
- **Tests.** `AdminChangeTest`, `ImageRecoveryTest.EndedSessionsKeepTheirNodeNames`.
