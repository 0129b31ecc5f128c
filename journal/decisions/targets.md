# The disk as the unit of storage

## Problem

In 0.1.0 the map knew only processes, and `MultiDiskStore` hid a server's directories behind one store.
One failed disk stopped the server. An added disk got no data, because a group never left its directory.
A server that failed soon after each start was never replaced, because each registration reset the
replacement timer. All disks and all heartbeats shared one lock.

## Options

1. **One lock, several targets.** Groups name disks, and all targets share the process's lock and
   connections. It is the smallest change, but one blocked index read stops every disk, and a server
   cannot use more than one core for its logic.
2. **One lock for each target, shared data connections.** The receiving thread splits each batch and
   hands the parts to the targets. That adds a thread handoff to every message. Backpressure pauses
   whole connections, so one slow disk would stall the others unless each target had credits of its own.
3. **One lock and its own data connections for each target.** The process keeps the listening socket and
   the manager's connection and heartbeat. The greeting names the disk, and the listener hands the socket
   to that target's threads, once.
4. **One process for each disk.** As 3, with a port, a unit file, a manager connection and a stream of
   map updates for each disk.

## Decision

Option 3. Only it was built; the others were rejected by the arguments above. The lease, replication and
store code still sees one lock and one store. Backup leases and their heartbeats stay between targets,
so a blocked target loses its leases without any logic in the process.

The cost is connections: a client has one to each target that is a primary, not one to each server. At
320 servers with 12 disks that would be 3,840 for each client. That size was not measured.

Server CPU per record, in µs. Six local servers, 40 writers and 4 readers at 150 MB/s, encrypted, three
alternating runs. The builds were at -O1, all directories shared one disk, and the load average was 65
to 113 on 32 cores, so only the ratios mean anything.

| Disks per server, groups | Before (cd7d529) | After (abe152e) |
|---|---|---|
| 1, 48 | 838, 986, 954 | 905, 941, 927 |
| 4, 48 | 1,002, 1,147, 1,134 | 974, 1,179, 1,116 |
| 4, 192 (the new default) | | 1,107, 1,123, 1,190 |

The differences are within the noise. Scaling to more cores was not measured.

## Related choices

- **A failed target halts its executor.** A failed store returns meaningless results. The process used
  to exit inside the failure callback. Now the target's connections close there, and no further task of
  its runtime runs. Its objects stay allocated, so no callback can reach freed memory, and the disk is
  tried again only after a restart.
- **Failure reports are weighed between servers.** Counted between targets, the four disks of an
  isolated server would be four witnesses against each healthy peer.
- **Two disks of one server count as one replica.** Both are in sync while a group moves between them.
- **All targets of a server share its incarnation.** A disk that is absent at a start stays down in that
  incarnation until it opens.
- **A format-1 server registers only once none of its disks is still opening.** Otherwise its first disk
  would answer, without data, for groups that another disk holds.

## What failed

- A disk that opened after its server had registered was held down for ever. Its peers reported it
  because it did not answer, it did not answer because it had no map, and it got no map while it was
  down. 1,500 random seeds had passed; a scripted scenario found it. Reports no longer hold down a
  target that has no map.
- The first migration left a group with the server's first disk if no disk listed it. With one of three
  directories unmounted on every server during the upgrade, those groups recovered as empty, and 18 of 71
  entries were wrong after the directories had returned. Such a member now names no disk.
- A wrong guess: that a broken link blocks writes until the manager marks one end down. The primaries
  drop the unreachable backups themselves after 0.9 s.
