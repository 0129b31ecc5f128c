# A truncate in thousands of groups never ended

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** With 8,192 groups on two running servers, a truncate hung and the servers kept reconnecting to the manager.
- **Causes.** Both came with the [frozen parts](../metadata/truncation-partly-applied-after-recovery.md). A primary reported those of all its
  groups in one request, which could exceed the manager's limit of 128 KiB. Each group also kept two copies of the parts of all groups.
- **Failed attempt.** Splitting the request alone. The truncate still hung, because the copies took quadratic time.
- **Fix.** A request has at most 256 groups, and a group copies only the fields that it reports.
- **Test.** `ProgressOfManyGroupsIsSplit`, which failed without the split. The copies have no test in the suite: they show only as
  time and memory. In the tester's script the truncate returns after 3 s.
- **Cost.** One more request for each 256 groups of a primary.
