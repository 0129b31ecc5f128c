# A client's claim that a protected file is empty was trusted

- **Found by** a review by a model.
- **Symptom.** A modified client could delete any file with an inherited protection. An honest one deleted a file that another node wrote and closed between its check and its call.
- **Cause.** Only the client measured the file.
- **Fix.** The manager asks the primaries. No other session may have the file open, and a declaration during the measurement voids it.
- **Rejected.** A lease during the client's check: it closes the race, and still trusts the client.
- **Test.** `EmptyFileClaimTest`.
- **Cost.** Such a deletion waits for the measurement and the leader's next tick of 50 ms.
- **Limit.** The manager does not see the processes and unsaved bytes of the deleting node.
