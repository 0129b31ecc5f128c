# An idle connection hid a restarted manager for 20 s

Simulator seed 910402 stalled a failover. While no manager leads, each node holds a connection to every standby and waits for a greeting. Neither end sends anything.
If a standby lost power, restarted and won the election, the old connection had no unacknowledged byte, so it counted as a working path to a busy manager and got the long timeout.

`ManagerLink` now sends an empty message on such connections once a second, and a manager ignores it. The restarted host answers with a reset.
Using the short timeout of 4 s for these connections was rejected: it still stalls, and it sends repeated handshakes to overloaded managers.

The seed no longer reached the fault after other changes, so `NodesFindAStandbyThatLeadsAfterAPowerLoss` scripts it.
