# Maintenance allowed stopping a rack with two of a group's three replicas

- **Found by** a developer, a model, by reading, and reproduced in a unit test.
- **Symptom.** A group had two in-sync members in one failure domain and one in another, as during a move within a rack while a third
  rack's member is in its resync. `seamfs maintenance --domain` allowed stopping the first, which would stop the group.
- **Cause.** `ClusterMap::is_fully_replicated` counts servers, and the command relied on it alone.
- **Fix.** The command refuses if a group has fewer than two running in-sync members outside the server's failure domain.
  Status still counts such a group as fully replicated, because it has three copies.
- **Test.** `FailureDomainWithTwoOfThreeReplicasIsNotSafeToStop` failed without the fix.
- **Cost.** Maintenance of a single server in that failure domain also waits for the move.
