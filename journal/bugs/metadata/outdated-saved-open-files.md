# A new manager trusted an outdated set of open files

- **Found by** an independent tester of the core, a model.
- **Symptom.** A client was once silent for 2 s, and later opened a file. After the managers and that file's primary had restarted,
  a second client got its exclusive lock, read old bytes, or truncated the file without cutting off its records.
- **Cause.** The manager saves a silent session's open files for its successor. A lookup or create that declares a file did not
  erase that set, so the new primary did not wait for the session's report.
- **Fix.** Every declaration erases the saved set, in the transaction that precedes its reply.
- **Test.** `NewManagerKnowsAFileThatWasOpenedAfterASilence`, which failed without the fix.
- **Cost.** One etcd commit for the first open after a silence.
