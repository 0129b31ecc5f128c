# Defragmentation crashed etcd on a nearly full disk

- **Found by** an independent tester, a model.
- **Symptom.** A member whose disk had less free space than its live data panicked at each defragmentation, and the manager kept repeating it.
- **Cause.** `defrag` in `mvcc/backend/backend.go` sets the write transaction to nil, and returns from a failed copy without restoring it
  (etcd issue 18810, fixed after 3.4.23). etcd's changelog has a second fault until 3.4.38: a snapshot that is applied meanwhile can corrupt the database, since
  both rename a file over it. We did not reproduce that one. Debian 12 has 3.4.23.

| Option | Fault |
|---|---|
| Check the free space first | Another program can take it, any other I/O error panics too, and the corruption remains |
| Defragment the stopped member | It needs `etcdctl`, and a stopped member rejoins by copying the leader's file, with its free pages |
| Require a later etcd | Debian 12 has none |
| Never defragment (chosen) | The file keeps its largest size |

- **Fix.** bbolt reuses free pages, so only etcd's quota needed the defragmentation: it counts the whole file, and its alarm returns until the file shrinks.
  A negative `--quota-backend-bytes` disables it (`NewBackendQuota`). The manager already refused new names from 75% of the quota, by the used pages.
  It still clears an alarm that an older version has left in the database.
- **Tests.** `MemberMonitorTest.FreePagesAreReusedAndCauseNoAlarmOrDefragmentation` writes eight times the quota in four rounds, and checks that the file stays below
  five times the quota and is never replaced. `ClearsAStoredSpaceAlarm` covers the old alarm.
- **Cost.** Deleting names returns no disk space, and a rejoining member copies the free pages too. Nothing stops the changes that continue
  above 75% at 100%. In return no member pauses for a defragmentation.
