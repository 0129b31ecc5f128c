# Supervising etcd

## Problem

A member that returns with an old disk can vote for a log that lacks an acknowledged write. Stopped
members must therefore compare their logs before any of them starts, without etcd's help.

## Decisions

- **The channel.** A supervisor serves its log position on the stopped member's client address. That
  needs no further port or certificate, and holding the address proves that no etcd process uses the
  data directory. The position comes from the write-ahead log, whose format was checked against
  `wal/decoder.go` of 3.4.23.
- **libcurl, not cpp-httplib.** cpp-httplib uses `select()` unless it is built otherwise, and a manager
  has more than 1,024 descriptors. This was not tried.
- **No strict reconfiguration check.** `mayAddMember` in 3.4.23 refuses even a learner until the members
  have been connected for 5 s, which would delay the third member in every cold start.

## What 3.4.23 does

- The client address accepts connections but serves nothing before the first quorum. The peer
  address serves `/members` at once, so supervisors probe that.
- A directory from `etcdctl snapshot restore` has only the entries that add the members, like one
  that never had a quorum. Its snapshot record tells the two apart.

## Wrong guess

One timer, restarted whenever the set of reachable members changed, was to bound the wait for a
missing member. A member is briefly unreachable while it starts, so the second one waited again: the
members started 4.1 s apart. With a timer per member, the test of that case went from 9.8 s to 7.8 s
(one run each, on a busy machine).

# Second design: a fixed membership

## Problem

Two cases inside the fault model were reproduced on 0270fed. Replacing a restarted member by a learner leaves two
voters, so one lost disk in that interval ended the quorum for good. And an old disk with a lagging member formed a
quorum without the newest member, which moved its data aside when it arrived and deleted it at its next restart.

## Options

| Option | Result |
|---|---|
| Keep the learners, and repair with `--force-new-cluster` | Not built. It discards entries above the stored commit index, which can lag, and commits on one disk until a second member joins |
| Always wait for all three members | Not built. It is the only strictly safe rule, but a power cut with one dead manager would need an operator |
| Ask the servers for their revision before two members start | Not built. Servers talk only to a leader, and the revision check makes the same comparison afterwards |
| Fixed membership, with an election as a barrier | Chosen |

A member may forget its acknowledgements and votes once both others hold every committed entry and have moved to a
later term. A leadership transfer between the two establishes both. It also resets the leader's record of the member's
log, without which etcd 3.4 panics on an empty member. A killed member is back in about 1 s (three in a row: 3.1 and 4.5 s,
with the start of the cluster). After 12,000 entries the member needs a snapshot, and three of four such rejoins took 7.2 s
until it answered reads. That matches etcd's request timeout; the cause was not confirmed.

Two members cannot tell "the third is dead" from "one of us is old and the third is late". A copy of the directory has
another inode number and creation time, so that case waits. A rolled-back device is left to the revision check, and the
cluster yields when a member with a higher committed revision arrives. The revision comes from the write-ahead log: the guard
of a transaction is a head that the manager knew to be committed.

## What the tests found

- The model test (`start_model_test.cc`), seed 8: two members that had moved their data aside both started, the third
  crashed, and they elected each other. An empty member now starts only beside a running log and no other empty member.
- Starting members with equal logs together looked harmless. With real etcd, two equal old logs outvoted the newest one.
  Ties are broken by index.
- Seed 60: two members alternated for ever, each starting before the other had read its summary. A member now starts only
  after every stopped peer has read it.
- Beyond the fault model, 1 of the first 9,970 seeds did not recover: two wrong disks committed an abandoned revision
  skip. No copy was deleted. This remains a documented limit.

After these changes 20,000 seeds passed inside the fault model and 20,000 beyond it.

## Details of the design

These describe commit cb35149c.

### etcd

The manager sends transactions through gRPC, and administrative requests through etcd's JSON gateway, both
over mutual TLS 1.3. It probes every member once a second, and `seamfs status` warns of those that do
not serve. A request times out after 0.7 s plus
0.25 ms per key, and the next one goes to another member. The timeout grows up to fourfold while all
members time out. A leader that cannot commit for 10 s ends its term.

#### Starting and stopping members

Each manager runs its member as a child process, and adopts it after a crash of its own. The membership
changes only as described below. While the member is stopped, the manager serves a summary of its data on the member's client
address: the position of its Raft log, the head's last and last committed revision, and its random `revision_key`, which
identifies the installation. It starts the member as follows (M2).

| Situation | Action |
|---|---|
| Its directory has another cluster ID or member index, or the members have different keys and none shares its own | It waits, and leaves the directory unchanged. The other two treat it as missing |
| The other two serve | They elect a new leader, after which both have every committed entry. The member moves its data aside, starts empty and catches up |
| All three are present and blank | They create the cluster |
| Its log lacks a revision that another stopped member has committed | It moves its data aside, and counts as the oldest log |
| All three are present | The two with the newest logs start; the third then rejoins |
| One is missing for 3 s | The other two start, unless the directory of one is blank or was restored from a copy |
| It has no log, and neither had the missing one | It waits until that one has been missing for 20 s, so that they cannot elect each other |
| One has run without a quorum for 10 s, because its manager is gone or paused | The newer log of the other two starts beside it, unless the directory of one is blank or was restored from a copy |
| The chosen two form no quorum in 10 s | The third starts too, unless a directory was restored from a copy |
| Anything else, such as two blank members | It waits, and logs the state of each member every 10 s. After the first 10 s, a request for a summary may take 2.8 s instead of 0.7 s |

A running member stops when a stopped one of its installation has committed a higher revision than the cluster has, so a cluster
that started on old or blank disks yields to the real ones. It also stops after 2 s without a quorum and
without another running member, and after 10 s without a quorum. These times restart while it uses CPU time to load its database,
and with every 4 MiB that it reads or writes, as for a snapshot. After its load it gives its peers a further 0.2 s per MiB for theirs.
In a cold start, a member that does not
answer counts as running.

A rolled-back block device looks like the original. If it meets a lagging member while the third is missing, those two form a
quorum, and the revision check (M3) refuses service. They then remove the third from etcd's membership, so that Raft cannot overwrite
it if it is only paused. They also do so after 2,000 commits, about 8 minutes, in which no server has let the check finish.
A member also stops if the others that run serve a lower revision than it has. Either way it compares its log, and
the others yield to it or add it again.

| In `ETCD_DIRECTORY/data` | Contents |
|---|---|
| `member` | etcd's files |
| `member.previous` | Data that was moved aside. It is deleted once the member has caught up with a history that contains its last revision |
| `member.kept-N` | Such data, if the history is not known to contain it. The manager's log names it. It may be the only copy of a change |
| `identity` | The directory's inode number and creation time, which reveal a copy of the directory, and the member index |

Limits:

- If two old or blank disks complete an interrupted cold start, their revision can exceed that of the real disks.
  These are then set aside as `member.kept-N`, and the revision check keeps refusing service.

#### Size

History is compacted every 30 s, and etcd reuses the free pages. The database is never defragmented, because that can crash or corrupt
a member of etcd 3.4.23, so its file keeps its largest size. etcd's own quota, which counts free pages, is disabled. The manager
compares the used pages with its quota instead, and clears any NOSPACE alarm.

From 50% of the quota of 8 GiB, `seamfs status` warns and the alert `SeamfsEtcdHalfFull` fires. From 75%,
creating a file, directory or link fails with `ENOSPC`, and all other calls continue. The metrics are
`seamfs_manager_etcd_database_bytes`, `seamfs_manager_etcd_used_bytes` and `seamfs_manager_etcd_quota_bytes`.
