# A refused lock kept a closed descriptor's lock

- **Found by** an independent tester, a model.
- **Symptom.** A process closes a descriptor with an OFD lock, opens the file again and is refused a range that includes the old one. Other
  nodes then cannot lock the old range.
- **Cause.** To survive a [late release](late-release-drops-lock.md), the mount gave the bytes to the new handle before it sent the request.
- **Fix.** They move only with a grant. A RELEASE during the request defers its unlock until that fails. It also restarts a blocked
  request, because the holder may be waiting for the closed descriptor's bytes.
- **Test.** `LockRegistryTest` forces each order of the RELEASE and the reply.
- **Cost.** A restarted request loses its position among the waiters.
