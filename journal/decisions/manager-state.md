# Where the manager keeps its state

## Problem

The manager must take over in about 2 s, answer a namespace call in about one etcd commit, and hold
directories of 100,000 entries in bounded memory. A transaction that times out may still be applied.

## Options

Only the chosen option of each pair was built. The others were rejected by reasoning.

- **A log with snapshots, or one key per record.** The starting design had one etcd value per change.
  That needs snapshots, log compaction and replay, and either the whole namespace in memory or a
  second representation of it. With one key per record, etcd's own compaction is enough and a takeover
  loads only `state/`. The cost is a transaction with 2,400 puts when every group changes, so the
  supervisor raises etcd's limits. A test commits 20,000 keys at once.
- **A guard on the term, or on the whole head.** With the term alone, a transaction that timed out
  could be applied after its successor. With the whole head it can be resent until the outcome is
  known. Reading the head together with other keys also proves which state they belong to, so a
  stale read of etcd 3.4 is detected instead of trusted.
- **A commit per lookup, or a leader lease.** The takeover timeout already implies a lease, so a
  cached lookup costs no transaction. It relies on the same bound on clock drift as sessions do.

## What went wrong

- **Copying the map per subscriber.** In the test with 300 servers, 2,400 groups, 1,000 clients and one
  takeover, `perf` put 5.7 s in `ConnectionTable::subscribe`, about 2.8 s for each round of 1,300
  snapshots. That is longer than the takeover timeout, so on real machines each new leader would
  probably have lost its term while it greeted its peers. The simulator charges no time for CPU work
  and passed. Serializing a large update once brought it to 0.03 s. One run each, on a busy machine.
- **The first grant of a new server had incarnation 0.** A reference to a protobuf submessage was taken
  before the submessage existed. A log line that appeared twice gave it away; there is now a test.

## Failure reports

"Two reports mark a server down" lets two servers that are cut off from the rest take down healthy
ones. A report therefore counts only if its sender reports fewer servers than report the suspect.
A single broken link never reaches two reports and would stall its groups, so after 1.5 s one end is
marked down anyway.

## Details of the design

These describe commit cb35149c.

### Transactions and election

Every writing transaction is guarded by the exact value of the key `head` and replaces it (M1). The
head holds the term, a sequence number, the revision and the ID counters. No etcd lease, lock or
watch is used.

- **Unknown outcome.** The leader resends the same transaction. It has committed if the head now has
  the new value. Any other head ends the term: the leader discards its state and closes its
  connections.
- **Batching.** One transaction is in flight at a time. The next one takes all waiting requests and
  starts at once. Renewals and heartbeats start none: they are answered after the next one, at most
  about 250 ms later.
- **Election.** A standby that sees one head for 1.5 s claims the next term. So the leader may
  answer lookups from memory for 1.425 s from the start of its last commit. A leader that most
  servers do not reach, or that has marked all of them as down, resigns, at most once in 30 s. Heartbeats are padded
  beyond 1,500 bytes, so that this includes a link that drops large packets.
- **Revision check (M3).** A new leader changes only the head until servers have reported the newest
  revision that they have seen. If one of them, or the manager itself, has seen a newer revision
  than etcd holds, then or later, requests fail with `ENOTRECOVERABLE` and `seamfs status` names the [recovery](metadata-backup.md#details-of-the-design).

| The revision check ends when | After |
|---|---|
| Every server that the map shows as up has reported | at once |
| This manager saw the previous leader serve within the last 10 s | 0.3 s |
| A majority of those servers has reported | 2 s |
| At least one has reported | 10 s |

The leader then skips a random number of revisions, from 2²⁴
to about 2³⁶, and the head records the last 32 skipped ranges. A new cluster does so once it has its groups.
A lost revision lies in such a range or
above the current revision, so a server that reports one later still ends the service, and gets no map.
A server also ignores a manager whose map is older than the revision that it has persisted.
The revision of a map without groups does not count as seen, because its store has no file to lose.

The head's random `revision_key` identifies the installation (M12). A disk saves it with the map, once that has groups, and reports it
in each heartbeat. A disk with another key counts as failed and is no witness. It gets no map, without which it serves and deletes nothing.
A server with only such disks is not registered. If they outnumber the map's other targets that are not out, the leader refuses to serve, so that
`seamfs recover` can replace the store. A disk of format 1 has no key. It is foreign unless a target or member of its server may refer to it,
and otherwise only its revision is checked.

The leader's greeting carries a hash of the key in its `request_id`. A client keeps the value under which it got its first session.
To a leader with another key, or with none yet, it sends only renewals of session 0, and it ignores that leader's map. `ESHUTDOWN`
in response shows that the leader serves: the client then stops with `ESTALE`, or reconnects if the greeting had no key.
A leader without groups delays that response, because its store may be a lost one.

Each request for a file carries its layout: the inode number, the groups, the spans and the creation revision, with an HMAC
under a key that only managers and servers know. For a lease or a flush a server persists that revision, and answers
`ESTALE` if it lies in a skipped range.

### Keys

Format version 4, recorded in the head with the cluster ID. A manager does not join the election of another cluster
or a newer format. Each format only adds keys and fields. Claiming a term migrates any earlier format (U1).
`ID` is 16 hexadecimal digits. Values are messages of `src/shared/protocol/metadata.proto`.

| Key | Value |
|---|---|
| `head` | `Head` |
| `state/server/TARGET` | `TargetRecord` |
| `state/group/ID` | `wire.Group` |
| `state/stripe_set/ID` | `wire.StripeSet` |
| `state/loss/INODE` | `wire.LossLimit`: the offset from which a truncate has ended an accepted loss |
| `state/reservation/INODE`, `state/reserved_space` | `ReservationRecord`; the share of each target |
| `state/project/INODE`, `state/changing_file/INODE` | `ProjectRecord`; a file of a project that the next leader must measure |
| `state/seal/INODE` | `wire.Seal` |
| `state/session/ID` | `SessionRecord` of a live session |
| `state/result/SESSION/REQUEST` | `ResultRecord`: the reply to a call that the client may resend |
| `state/truncation/INODE` | `TruncationRecord` |
| `state/open_trash/ID` | `OpenTrashRecord`: a file in the trash that was open when it was measured |
| `state/orphan/INODE` | `OrphanRecord`: a file without a name. It is deleted once every session has declared its open files to this leader and none has it open |
| `state/tombstone/FIRST_INODE` | `TombstoneRecord`: bitmaps of the deleted (M4), trashed, protected, write-once and over-quota inodes among 1,024 |
| `state/split/KEY` | Marks one of about 1,024 other keys. Range reads end at such keys, because etcd visits a whole range whatever the limit |
| `inode/ID` | `InodeRecord` |
| `entry/DIRECTORY/NAME` | `EntryRecord` |
| `audit/ID`, `trash/ID` | `wire.AuditEvent`: the audit log, and the deletions that can be undone, each with its `FileOrigin` |
| `history/SESSION` | `SessionRecord` of an ended session, for the last million sessions |

A new leader loads `state/`. Other keys are read on demand into a 64 MiB cache, so a takeover
reads only 2,000 records for a million names. etcd holds the current state and no log. A
subscriber gets a snapshot and then each change in revision order. The snapshot omits the targets, groups and
stripe sets if the subscriber's hash shows that it has them, as after a manager failover. Updates for clients are merged
while sending them would take more than a third of a core. `bench/leader_load.py` measures the leader with 4,000 mocked clients and 2,400 disks.

### Namespace and truncation

A call that changes something commits its reply with the change, so a resent call takes effect once,
also after a takeover. The reply waits until two servers have the [backup](metadata-backup.md#details-of-the-design) of the change or its revision,
and one disk has stored that revision (M7).
Requests on a session's older connection are refused. The root directory has
mode 1777.

An inode's record has its extended attributes and all its names, so they share its lease, backup and deletion. A lease on an inode with
several names has none of them, and the removal of one revokes the caller's lease too.

A truncation takes three commits: `FREEZING`, `APPLYING` and `DONE`. A phase ends when the current
primary of every group of the file has reported it. A new leader resumes it. Calls for one file are
queued, and consecutive equal ones share a truncation.

| Limit | Value |
|---|---|
| Name, symbolic link target | 255 and 4,095 bytes |
| Entries in one listing reply | 1,000 |
| Sessions, servers, groups | 20,000, 4,096 and 16,384. cluster.toml permits 8,192 groups |
| Waiting requests of a connection | 8,192 in each of two queues; then it is closed |
| Unacknowledged results of a session | 16,384; then `EAGAIN` |
| Request | 128 KiB |
| etcd database | 8 GiB; see [Size](etcd-supervision.md#size) |
