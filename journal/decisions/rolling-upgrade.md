# The rolling upgrade to format 3

A program of 0.2.0 drops the span fields of a layout. As a collector it would ask the wrong group, find no reference and delete
a live stripe. So spans must not exist while such a server can run.

| Question | Decision | Rejected |
|---|---|---|
| When is the format enabled? | By the leader, once every server that is not out has shown the feature in this term | An operator's command: a cluster that never gets it stays slow. Waiting for servers that are out: a dead one would block it for ever |
| Standby managers | The same commit raises the head's format, which an old manager refuses | Having standbys register: they write nothing today. If the servers are upgraded first, old standbys cannot lead until their restart |
| Old clients | New files get no spans while one has a session. Later, the manager refuses it such a file, and its copy of the layout has no valid signature | Refusing their sessions, which would end a running survey. Spans regardless, which would break a file per shot |
| After a manager failover | The head has the last session ID that may be an old client's. Only sessions up to it must show the feature again | Treating all sessions as old until they renew: a file created in those seconds would stay slow |
| Disks | A directory becomes format 3 at its first start | Waiting for the feature, to allow a downgrade: every local format change would need a switch |

`test_rolling_upgrade.py` kills and restarts three managers and six servers in turn, in both orders, under one survey of each
release. Every byte was verified. The longest fsync of the four surveys was 0.45 to 0.90 s.

**Ended in 0.4.0,** which is [installed with all nodes stopped](no-mixed-versions.md).
