# A primary without a manager hid a returned client's write

- **Found by** seed 30076735 of the simulator.
- **Symptom.** A read returned the saved bytes although their writer, which had newer ones, was in contact again.
- **Cause.** The primary knew that a suspension had begun, but not that the manager had cancelled it. It did not count the messages
  of a suspended connection as contact, so reads went on skipping the writer.
- **Fix.** Those messages count. The read waits until the primary has a current map or is replaced.
- **Failed attempt.** That alone passed a scripted test, but not the seed: after 10 s the primary suspected the client for not
  answering a callback that it had never sent. A suspended connection now owes no reply.
- **Rejected.** Serving the client on its own word that it has resumed: a newer primary may not wait for its report.
- **Test.** `PrimaryWithoutManagerHidesNoWriteOfAReturnedClient`, which failed without the fix. So did the seed.
  The case was not tried on real processes.
- **Cost.** If all managers fail between the start and the end of a suspension and the client returns, reads of the bytes under its
  leases wait for a manager.
- **Limit.** After a completed suspension no server knows the client's ranges, so readers get the saved bytes until its reclaim
  arrives. Holding every read until then would stop all files for one client.
