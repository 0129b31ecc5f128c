# A recovery from a file claims changes that it lacks

Open, with no attempt and no test.

- **Found by** an independent tester of recovery, a model.
- **Symptom.** Run `backup`, create a directory, stop all nodes at once, and delete etcd and the servers' backups. `recover --from` then
  says "It had every acknowledged change", but the directory is gone (3 of 3 runs). With 5 s before the stop it reports an inexact recovery.
- **Probable cause.** Servers store the revision that they have seen with a delay, and `is_image_exact` trusts it after all of them have restarted.
