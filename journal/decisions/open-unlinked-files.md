# A file outlives its name on every node

**Problem.** Only the session that removed a file kept it. A reader on another node got `ESTALE` in mid-file when a writer
renamed a new version over it, which is how most programs publish a file.

| Option | Cost |
|---|---|
| Record each open in etcd | A transaction per open |
| Delete after a fixed delay | A long reader still fails, and space returns late |
| Ask all sessions at each unlink | 440 messages per unlink, and one silent node delays them all |
| Send the open files with each renewal | No round trip in `open`, but the manager must also track the inodes that it has returned since |
| Use the set of open files that each session declares for lease recovery (chosen) | No new message |

The manager checks each nameless file once a second. The first check waits too, so an `open` whose lookup preceded the
rename normally succeeds. The sets live in memory. A new leader therefore deletes nothing until every session has
declared its set again or has ended, and a crashed client delays deletions for that long.

## Modification times

A flush stamps the primary's time, so another node's late flush replaced a time that had been set after the write.
Stamping writes on the client would order them by 440 unsynchronized clocks. Setting the time instead has all lease
holders flush first, and records the newest stamp as superseded. That costs one request per group for each `utimens`.
