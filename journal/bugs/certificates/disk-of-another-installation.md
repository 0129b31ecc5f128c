# A disk of another installation was accepted

- **Found by** an independent tester of the operator's procedures, a model.
- **Symptom.** A cluster was set up twice from the same files. With an unerased disk of the first installation, 65 of 400 records
  read as those of the first, and status said Healthy. In a server with one disk, such a disk stopped the whole cluster.
- **Cause.** `identity.toml` names only the cluster ID and the server. A heartbeat carried the highest revision of its server's
  disks, so a current disk hid the foreign one from the revision check. Both installations use the same early epochs and versions.
- **Fix.** Each disk reports its own revision, and the revision key that it has saved with the map since format 2. The manager treats
  a disk with another key as failed. A disk of format 1 is foreign if no record may refer to it. A target without a map answers no
  fragment read, because a client with an old map would get the other installation's stripe.
- **Rejected.** A comparison in the server after its first grant. A foreign disk with the higher revision would still stop the
  manager. And if etcd is the foreign part, every server would exit, so that `seamfs recover` would find no disk.
- **Tests.** `ForeignDiskTest` and `test_disk_of_another_installation_is_refused`.
- **Cost.** One read of `metadata/state` when a disk starts, and two fields in each report. A restarted server serves fragments
  only once it has reached a manager.
- **Limit.** Format 1 stores no key. While the map still has members of format 1, a foreign disk of that format is recognized only
  by its revision, as is a disk whose `metadata/state` is unreadable. The manager then refuses to serve.
