# A killed process's write landed after its lock had ended

- **Found by** an independent tester of the clients, a model.
- **Symptom.** A process held a lock on one file and was killed while its write to another waited for a lease. Another node took the
  lock and saved its bytes, which the killed write then overwrote.
- **Cause.** The mount lets a killed process exit while its request runs on, and ordered that request only with changes of its own file.
- **Fix.** An unlock, a downgrade and the close of a locked file wait for all earlier changes of killed processes.
- **Test.** `test_lock_outlasts_the_write_of_its_killed_holder`, which failed without the fix.
- **Cost.** While a killed process's change waits, so does every unlock and read lock on its mount.
