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
