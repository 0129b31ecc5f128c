# Two empty etcd members elect each other

- **Found by** a developer, a model, in a sweep of 200,000 seeds of `start_model_test.cc`. 15 failed, the first at seed 34079.
- **Symptom.** Inside the fault model, etcd's leader lacked saved changes, so the manager would refuse service. It was seen only in
  the model.
- **Cause.** Two members had moved their data aside. One started and was cut off, so the other took it for missing and started too.
  They then met without the member that had the log.
- **Fix.** An empty member does not start until a missing peer that was empty has been unreachable for 20 s. That peer has stopped
  by then.
- **Failed attempt.** Also waiting for a peer whose log is unknown: one seed beyond the fault model then did not recover in time.
- **Test.** `StartModelTest.EmptyMemberDoesNotStartWhileAnotherOneRunsCutOff`, whose seeds failed without the fix. All 200,000 pass.
- **Cost.** Such a start takes 20 s instead of 3 s.
