# etcd's discovery stalled cold starts

A member that lacks a committed change moves its data aside and starts empty. Without a log file, etcd 3.4.23 first runs a discovery (`NewServer` and `cluster_util.go` in its `etcdserver`):

1. It asks its peers for the member list in the order of their URLs, and exits if the first answer is empty, as that of another empty member is.
2. It asks every peer for its version.

Its own peer port is bound but not served meanwhile. In each step, a peer that is paused or also in its discovery costs 10 s, and the supervisor stops a member without a quorum after 10 to 14 s.

With five managers and one current log, two empty members must start, and two of six cold starts never ended. Three managers start one empty member at a time, but stalled if the third one was paused
and its URL sorted first: `EmptyMemberStartsBesideAPausedOne` had no quorum after 90 s. No data was lost in either case.

The discovery yields only the member's ID and the cluster's ID, which etcd writes to a log file without entries. For a cold start the supervisor now reads both from a running peer and writes that file itself,
so etcd asks nobody. It is the state that etcd leaves if it is killed right after its discovery. The test with five managers then passed 12 of 12 runs, and the one with three took 8 s.

Starting a member with log files 2 s late addressed only step 1, and two of six runs still stalled. Staggering the first starts as well would depend on timing, and does not help beside a paused peer.

A rejoin still uses the discovery. A quorum serves then, so an empty peer soon has the list, and the member is not stopped while it waits.
