# Two broken links hid a write in a small cluster

- **Found by** an independent tester of the core, a model.
- **Symptom.** On three or four servers, two clients each missed a different server. A reader got old bytes, and one writer's
  fsync waited.
- **Cause.** The manager moved primaries from fewer than half of the servers, so from one, and then suspended the other client.
- **Fix.** It moves them from two at least, which leaves every group a member.
- **Test.** `TwoBrokenLinksOfDifferentClientsHideNoWrite`, which failed without the fix.
- **Cost.** One server of three may then lead all groups. With more broken links than this limit, a client still counts as absent.
