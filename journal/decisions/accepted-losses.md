# What is readable after an accepted loss

In 0.2.0 a lost overwrite showed the older bytes, and `stat` showed a shorter file. Nobody knows which bytes the lost disks had.

| Option | Result |
|---|---|
| Primaries tell the manager of a file's first overwrite | Keeps write-once surveys readable. Told late, it misses exactly the last writes; told first, it puts the manager on the data path |
| Report the size plus one, so that readers meet `EIO` | `truncate -r` would then confirm a wrong size |
| Fail `stat`, and reads of all older bytes, until an operator asks | Chosen, as `seamfs salvage` |

An extent records its writer's session but no time, so bytes count as older if their session began before the command.
A survey that keeps running is therefore unreadable in those groups until it is salvaged.

A disk that returned after the command was overwritten. The command now records a gap, as a recovery does, so the disk stops
the group and a second command decides. The two histories are not merged chunk by chunk.
