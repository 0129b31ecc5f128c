# Recovering every acknowledged change, with a million names

## The lost rename

The backup lagged by up to 0.1 s, and servers learned a revision only with their next heartbeat. A rename in that window
was on no disk, so the recovery called its source exact. The recorder's next `O_TRUNC` then erased the finished survey.

| Option | Result |
|---|---|
| Always end the sessions | Safe, but every recovery stops the running survey |
| Ask the clients for their newest revision | A client that has exited cannot answer |
| Reply once the backup is durable | A full or hung disk would block `unlink`, and there is no backup during a term's first scan |
| Reply once two servers have seen the revision | Chosen. The backup's frame normally carries it, so the change survives. Heartbeats are the second path, and then the loss is only detected |

## A million names

| Symptom | Cause | Change |
|---|---|---|
| The backup lacked 65,000 of 400,000 names, and status was silent | The old backup got no changes during a new scan. The code that warns was never called | Two backups are written at once. Status warns from 5 s |
| The recovery never finished | Decoding a whole backup in one step outlasted the term | Every step is bounded. Each copy continues where the last ended, so the backup is read once |
| A listing stalled all commits | etcd visits every key of a range, whatever the limit | One key in 1,024 is recorded as a split key, and a read ends at the third |

Split keys that live only in memory would be unknown in the scan that starts each term. Reading on another thread was
not tried.

One run with 1,000,000 directories, on tmpfs and a busy 32-core machine, test build: a create took 19 ms, and 58 ms beside a
client that listed them without pause. The recovery from a backup of 184 MiB took 37 s and restored every name.

One run with 400,000 directories, release build, load average 115: the first `mkdir` after the leader was killed returned
in 1.4 s, and in 1.3 s beside a listing. Status was healthy again after 25 and 31 s, once the new backup was complete. A cold start
took 16 s, and a full listing beside its scan 36 s.

After a failover the backup still lags for one scan. Continuing the old one needs a log of unsaved changes in etcd.
