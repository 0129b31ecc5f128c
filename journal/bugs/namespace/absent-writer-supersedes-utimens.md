# An absent writer's earlier write supersedes `utimens`

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A mount pauses for over 10 s with an unsaved write, and another node sets `mtime`. The late save replaces that time.
- **Cause.** `utimens` records the time of the last saved write as a baseline, and any later time supersedes it. The baseline
  omits the writes of a client whose leases have expired.
- **Status.** Open. Keeping the explicit time would [hide the late bytes from rsync](late-save-keeps-the-modification-time.md)
  unless `ctime` is compared.
- **Test.** `AbsentWriterKeepsTheModificationTimeThatAnotherNodeSet` is expected to fail.
