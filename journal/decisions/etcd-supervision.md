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
