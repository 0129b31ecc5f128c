# A slow path from one primary is no longer bypassed

- **Found by** an independent tester of the [fix for slow links](slow-uplink-livelock.md), a model.
- **Symptom.** The traffic from one of three servers to one client was limited to 200 or 500 kbit/s. At most one of twelve reads of
  4.7 MB completed in 60 s, and status said Healthy. Before that fix, the primaries moved and all twelve took 9 s.
- **Cause.** `ServerLink::check_liveness` counts any part of a frame as an answer, even if the client's other links are fast.
- **State.** Open, with no attempt. It is a documented [limit](../../../docs/slow-servers.md#limits).
- **Test.** `SlowPathFromOnePrimaryIsBypassed` is expected to fail. It limits the primary's whole uplink, which only that client uses.
