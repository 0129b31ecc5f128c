# The documented repair of differing replicas did not repair them

- **Found by** an independent tester of the operator's tools, a model. A patched build made one server lack chunks.
- **Symptom.** After `remove-server` and a restart of that server, files read zeros again. With three servers the step never ended.
- **Cause.** The returned copies had current versions, so they joined their groups without a resync.
- **Fix.** The procedure starts the server with empty data directories, and needs no `remove-server`.
- **Test.** The tester's script with the new step, on three and on four servers: all files read correctly, and a scrub finds no
  difference. It needs the patched build, so it is not in the test suite.
- **Cost.** The server's fragments are rebuilt too.
