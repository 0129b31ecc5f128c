# `remove-server` called a dead server up

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** With most servers lost, the command often refuses one of them. A retry works.
- **Cause.** The leading manager then changes every 3 s, and counts no server as silent in the first 1.2 s of its term.
- **Fix.** In that time the manager answers `EAGAIN` for a server that is not connected, and the command repeats the request.
- **Cost.** The command can take 1.2 s longer.
- **Test.** `NewLeaderDoesNotRefuseToRemoveADeadServer`, which failed without the fix.
