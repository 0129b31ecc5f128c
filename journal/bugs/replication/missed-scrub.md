# A server that was down missed a scrub

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** A server that was down for 2 s around `seamfs scrub` verified nothing, and status was healthy.
- **Cause.** The scrub generation was only in memory, so a new process took the first one that it received as done.
- **Fix.** Each disk saves the generation in a second frame of its `state` file, which older releases do not read.
- **Test.** `RestartedServerStartsOnlyAScrubThatItMissed`, which also runs without its rule.
- **Cost.** An upgraded disk scrubs once if the cluster has ever had the command.
- **Limit.** The returned disk verifies its checksums. Primaries compare its replicas with theirs only in their next scrub.
