# A refused second process made the manager purge files from the trash

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** A second process with a server's ID and an empty disk ran while files were deleted. 6 of 24 files of 940 KB were purged as "empty".
- **Cause.** The manager recorded a heartbeat's disks before it refused the process, and sent disk commands to the newest connection.
- **Fix.** While the manager serves, only the registered process gets disk commands: measurements and metadata backups.
- **Test.** `SecondProcessWithSameIdGetsNoDiskCommand`.
- **Cost.** A restarted server gets them one heartbeat later.
