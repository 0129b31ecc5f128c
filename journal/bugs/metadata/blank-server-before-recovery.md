# A blank server that started first blocked a recovery and stopped the clients

- **Found by** an independent tester of the installation check, a model.
- **Symptom.** All etcd directories and one server's disk were lost, and that server started before the others. `seamfs recover`
  then found no intact backup, although two disks had one. Running clients failed with `ESTALE`, even after a recovery.
- **Cause.** The blank server let the empty store serve under a new revision key. The recovery found that server's revision in a
  skipped range of the original history, and excluded every later backup. Clients took the new key for another installation, which
  was a regression of [the installation check](../certificates/client-of-another-installation.md).
- **Fix.** The comparison of histories ignores a disk that has another key and no group. A leader answers a client's probe only
  once it has groups or refuses to serve.
- **Test.** `MetadataRecoveryTest.ClientContinuesIfBlankServerRegistersFirst` fails without either change.
- **Limit.** This recovery is not exact, so sessions end and open files fail with `EIO`.

## The blank server stopped a cluster whose etcd was current

- **Found by** an independent tester of recovery, a model.
- **Symptom.** The managers started on empty etcd directories, and a blank server registered. When the real directories were back, the
  leader refused to serve: `etcd lacks revision 5, which server 0 has seen`.
- **Cause.** A disk reports no revision key for a map without groups, but it reported that map's revision. The real store had skipped it.
- **Fix.** A server neither stores nor reports the revision of a map without groups. It saves the next store's map only with that
  store's key.
- **Tests.** `BlankServerTest` and `test_blank_server_of_an_empty_etcd_does_not_stop_the_real_one`.
- **Limits.** A server of 0.2.0 still stores that revision. A running server exits once if the real store gives it another incarnation.
- **Cost.** None on the data path.
