# Drained servers that stop together

- **Found by** two independent testers, of the operator's procedures and of stripes, both models.
- **Symptom.** After three servers were replaced by three others, drained and stopped together, they stayed up in the map. No session
  expired and no dead server was rebuilt.
- **Cause.** They were half of the servers, so the manager took their silence for a partition of its own (L11). They had no peers
  to report them.
- **Fix.** A server that drains and is in no group or stripe set counts toward none of the manager's majorities.
- **Rejected.** Leaving them out only while they are silent: a manager that is cut off together with them would count as a majority.
- **Test.** `ServerHealthTest.DrainedServersThatStopTogetherAreMarkedDown`, which failed without the fix.
- **Cost.** While a draining server is in the map, the leader reads the members of all groups and stripe sets every 50 ms.
