# The narrow index

[The prototype](stripe-design.md) needed 0.66 to 0.77 of replication's server CPU with 8 groups per file, and 1.14 to
1.50 with all groups. A new file therefore gets one aligned block of groups. A uniformly drawn first group would
load the groups at both ends less, and the inode number modulo the block count would use half the blocks when
files alternate with directories. A Fibonacci hash stays within 5% for inode steps of 1 to 3.

## Recovering a layout

A recovery used to try each group count against the first 8 chunks in each group. With a first group as a second
unknown, a sparse file can fit a layout that its later chunks contradict, and those would read as holes.

| Option | Cost |
|---|---|
| Store the layout with each file in each group | Changes the log, the index, replication and resync, and old files lack it |
| Encode it in the inode number | Numbers above 32 bits, which no longer ascend |
| List all chunks of the nameless files | One request per 1,024 chunks, in a recovery only |

The last was chosen. The manager keeps each group's first chunk and the greatest common divisor of the distances. A
layout maps all those chunks correctly exactly if it maps the first and its group count divides that divisor. If
several fit, the one that the manager would issue now is preferred. That choice can be wrong only for chunks of
which no copy is present, under `--accept-loss`, when the cluster's size has changed since the file was created.

## Connections

A client connected to all primaries because a new primary waits for the report of every older session (L7). The
open-file lists do not remove that need: they may be unknown, or name a file that the client has since closed. So a
client still reports to each new primary, and disconnects once a later request is answered. It stays connected to
the primaries of groups that it has used, because a release has no acknowledgement.

After a manager failover, a node offers a hash of its targets, groups and sets. A revision would not do: clients
skip the revisions that do not concern them, and a recovery replaces history.
