# An etcd directory with a damaged log could be deleted

- **Found by** a review by a model, in [the list of deletions](../../decisions/deletion-proofs-in-managers.md).
- **Cause.** A log is read up to its first bad record. The supervisor took that prefix for the whole, and deleted the directory as empty or as contained in the cluster's history.
- **Fix.** A directory stays as `member.kept-N` if its log has bytes beyond the bad record.
- **Test.** `EtcdDirectoryTest.UnreadableLogIsNotDeletedAsEmpty`.
- **Cost.** The log files are read to their ends before a deletion.
- **Limit.** Damage to the last record, or to a length so that it covers all later records, looks like a torn write.
