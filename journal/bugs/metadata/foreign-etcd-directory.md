# An etcd directory of another installation

- **Found by** an independent tester of the operator's procedures, a model.
- **Symptom.** A replacement manager still had the etcd directory of an earlier installation. Both healthy members moved their data
  aside and copied it, and no manager led again.
- **Cause.** The supervisors compared the revisions of their logs without knowing whose logs they were.
- **Fix.** The summary of a log has the head's cluster ID and `revision_key`, which is random and exists in every format. A member
  with another cluster ID does not start or answer. If the keys differ, only two members with the same key start, and they treat the
  third as missing. The foreign directory is named in the log and stays unchanged.
- **Rejected.** Checking only the cluster ID: two installations from one set of configuration files share it, and also etcd's own
  cluster ID. Treating a foreign peer as missing and nothing more: a member without a log would be the partner of both.
- **Test.** `test_etcd_directory_of_another_installation_is_refused`, whose two cases failed without the fix, and
  `StartDecisionTest.MemberOfAnotherInstallationCountsAsMissing`.
- **Cost.** One more field in the summary. If an empty etcd served empty servers and `recover` then restored another key, a member
  that missed the recovery needs an empty directory.
- **Limit.** A manager of 0.2.0 ignores the key.
