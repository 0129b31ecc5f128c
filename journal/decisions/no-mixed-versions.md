# No mixed versions

Release 0.3.0 could [run beside 0.2.0](rolling-upgrade.md). That took a table of the peers' features and about 70 lines with a test of
the format, and it caused five known issues, of which three lost data. The test with a real older program never ran in CI.

| Option | Cost |
|---|---|
| Keep the gates, and add those of format 4 | Every redesign needs its old behaviour too, and the old programs' bugs stay ours |
| Stop the servers together, and keep old clients | Old clients know no suspension and no new lease, so their gates stay |
| **Stop everything once** | One outage for each upgrade |

| Question | Decision | Rejected |
|---|---|---|
| How is an older node refused? | The greeting requires a new feature bit. Both greetings are sent first, so both sides name the node to upgrade | A new protocol version: the connecting side reads first and closes, so the listener would not learn the cause |
| An older manager, which needs only etcd to lead? | The first term raises the head's format | Waiting for the servers, as before: no older server can register anyway |
| What starts the comparison of replicas that 0.2.0 may have left different? | Each group, until a scrub has covered all its replicas | An event at the upgrade: a group that had no primary at that moment, or an absent member, would miss it |

By hand, with the 0.3.0 release: its `status`, `mount` and server report "upgrade this node", and 0.4.0 reports "the peer runs an older release" as a
client and as a listener.

The first scrub changed the simulator's schedules, and the negative controls of two tests failed. One assumed that no fragment had been resent, and the
other that a listing on a hung disk had no index miss. Both now force their premise.

## Stored clusters

Three of the four archives predate their release's commit.

| Archive | Added in | Release | Difference in what is stored |
|---|---|---|---|
| `0.1.0` | bb40bec | 0270fed | The release adds two fields to etcd's records |
| `0.1.0-disks` | 15f7fd5, whose message says that 0.1.0 wrote it | 0270fed | Not verified |
| `0.2.0-stripes` | 9d6ccbf | cf04e5a | None: no message changed, and the store gained only a query |
| `0.3.0-stripes` | ece72a4 | 38d0f23 | 19 hours of work |
| `0.3.0-outage` | New, written by the release | 38d0f23 | None |

The new archive's trash entry would have expired after the longest retention, a year, and then failed the test. The limit is now a century.
