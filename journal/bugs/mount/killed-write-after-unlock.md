# A killed process's write landed after its lock had ended

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A process held a lock on one file and was killed while its write to another waited for a lease. Another node took the
  lock and saved its bytes, which the killed write then overwrote.
- **Cause.** The mount lets a killed process exit while its request runs on, and ordered that request only with changes of its own file.
- **Fix.** An unlock, a downgrade and the close of a locked file wait for the killed changes that began while the lock was held.
- **Failed attempt.** They first waited for every killed request. An independent tester, a model, showed that Ctrl-C on a blocked `ls`
  then stopped all unlocks of that mount until the managers returned.
- **Test.** `test_lock_outlasts_the_write_of_its_killed_holder` and `test_killed_call_blocks_no_unrelated_unlock`.
- **Cost.** A lock also waits for such a change of an unrelated process on its mount.
