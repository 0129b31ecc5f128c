# Spans on 24 and 80 machines

The current figures are in `docs/scaling.md`, and later series in [fleet-40-servers.md](fleet-40-servers.md). The runs on 80 servers are of f82c94a. Those on 24 servers are of an earlier
commit with spans, lookup leases, suspension and the stripe maintainer, before hedging and early connections.

## What each step gave

80 servers, 400 writers, 67 readers, one run of 15 s each. Two clusters were used, so compare only within one.

| Cluster | Code and settings | Saved GB/s | Stripe, commit p50 (ms) | First second, GB | Server core-s per GB |
|---|---|---|---|---|---|
| A | One mutation per stripe, coarse lookups; 256 MiB on 24 groups | 6.6 | 37, 25 | 2.2 | 9.7 |
| A | 2 GiB on 8 groups, whose servers get no fragments | 7.7 | 43, 16 | 2.9 | 8.1 |
| B | 0.2.0 | 4.0 | | 1.6 | 13.6 |
| B | 2 GiB on 8 groups, early connections, hedging | 7.5 | 45, 18 | 4.9 | 8.6 |
| B | 4 groups | 7.0 | 40, 30 | 5.3 | 8.7 |
| B | 1 GiB on 3 groups | 6.5 | 38, 37 | 4.9 | 9.0 |
| B | 8 GiB on 8 groups | 6.5 | 42, 29 | 5.1 | 8.9 |
| B | 2 GiB on 8 groups, one network thread instead of four | 8.3 | 46, 14 | 5.4 | 7.1 |

Fewer groups leave more servers for fragments, and were expected to win. The stripe got 5 ms faster and the commit 12 ms slower.

## What limits it now

- Unpaced, the stripe takes two thirds of an fsync. 68 of 80 servers take fragments, so each receives about 165 MB/s and
  sends 128. [index-weights.md](../decisions/index-weights.md) continues from here.
- Paced writers call fsync together, and their 400 commits reach one or two primaries. The commit's p99 is then 155 ms. At
  24 GB/s a primary would have 2 µs for each record, and a commit alone took about 5.6 on a busy machine. One strided index entry for
  each stripe is the next step.
- An fsync per record meets the same primary: 0.44 GB/s against 0.72 before, even with stripes of one data fragment.

## What the runs found

- Balancing moved 9 GB to the index servers, which have no fragments on purpose. Compaction then copied 46 GB, because it counted
  other programs' files as its own. Balancing now starts at half full, and compaction ignores foreign files.
- `seamfs status` blames the network for servers that are dead and out, because clients keep reporting them as unreachable. Fixed since.
- Ten polling threads in one reader fell over 4 s behind, against 0.8 s in 0.2.0. After the read-ahead fix the lag on 80 servers was 0.7 s.

## The seed sweep of f82c94a

[seed-sweeps.md](seed-sweeps.md) and [old-fragment-disks.md](../bugs/stripes/old-fragment-disks.md) have the causes that were found later.

| Mode | Count | Failure | Seeds | Cause |
|---|---|---|---|---|
| Default, 104,000 | 3 | No progress | 12001762, 12053282, 12087638 | In the first two, the simulated operator omitted `remove-server`. Fixed. |
| | 2 | An unreferenced stripe stays | 12033509, 12055523 | In the first, the checker's timeout |
| | 1 | A call waits 25 s | 12020641 | Open. With four servers, a client that misses one holder makes five attempts before it writes inline. |
| | 1 | An unsaved write reads as a hole | 12048189 | [Fixed](../decisions/refused-bytes.md). The disks were full, `close` had failed and the file was deleted, so the writer dropped its bytes. Another node still had it open. |
| Beyond, 90,600 | 9 | The run times out | 12002710, 12005630, 12009695 | Not determined. In the first, collection still runs after 335 simulated seconds. |
| | 5 | An unreferenced stripe stays | 12011402, 12044590 | Not examined |
| | 1 | Stale bytes | 12100566 | Fixed. One primary's truncation callback dropped the refused bytes of all groups. |
| | 1 | Stale bytes | 12058465 | All three disks of a group were rolled back before etcd had the commit, which no node can detect. `DiskSwapper::get_age` probably should not allow that. |
| | 1 | An unsaved write is missing | 12085422 | Fixed with 12048189. The writer knew only its own handles. |
| | 1 | `EIO` | 12021421 | The final read comes 0.2 s before a returned disk rejoins |
| | 7 | No full replication (2), a healthy client is suspended (2), a recovery fails, no progress, an incomplete stripe | 12028318, 12071373, 12032751, 12044958, 12026420, 12090145, 12017461 | Not examined |
