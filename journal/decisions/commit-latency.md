# Keeping fragments away from commits

## The problem

With columns and groups of four, 400 writers on 128 servers [saved 12% less](../measurements/where-the-time-goes.md#both-on-the-same-machines), and a commit took as long
as a stripe. One machine has no links to queue on, so it cannot say where a commit waits. The smallest cluster with the same load on each machine and
primary has 32 servers. A file's groups stop sharing members only at 64, so the choice of members to avoid needed that size.

All runs used `bench/fleet/`, machines of 4 vCPUs, real disks, encryption and a new, empty cluster, and lasted 10 s. Only the writers' reports were evaluated.

## Where a commit waits

32 servers, 100 writers on 13 machines, 10 readers. The median machine had 0.2 cores stolen. One run each. "Within the primary" is the median primary's mean time from
the request to the answer, and includes the backups.

| Variant of 12dbbc6 | Saved GB/s | Stripe p50, ms | Commit p50, ms | Within the primary, ms | Disk write, ms |
|---|---|---|---|---|---|
| Unchanged | 3.28 | 18.4 | 17.3 | 12.9 | 0.9 |
| **All index members get 0.03 of their fragments** | **4.01** | 18.4 | **11.0** | 6.8 | 0.8 |
| Four small log writes at once, and no batching of entries | 3.17 | 17.8 | 15.7 | 10.6 | 0.8 |
| Two columns instead of four: 1.47 commits for each fsync instead of 1.97 | 3.32 | 16.8 | 18.9 | 12.2 | 0.8 |
| No `SCHED_BATCH` | 3.41 | 17.8 | 16.8 | 10.1 | 0.8 |
| CUBIC requested instead of BBR | 3.47 | 17.8 | 15.5 | 9.4 | 0.9 |
| No readers | 3.89 | 17.3 | 12.1 | 7.9 | 0.6 |
| 13 writers, no readers | 1.31 | 9.2 | 4.2 | 2.4 | 0.5 |

- **The cause is fragments on the index members.** Neither the log nor the second commit matters.
- The queues belong to the machine, not to a socket. A bare TCP handshake from a median writer or server to an idle machine took 3 ms, and 0.4 ms between idle ones. All of a machine's packets
  pass through one tunnel process, and a commit crosses a machine's boundary eight times, four of them at the primary.
- A server's single network thread ran 1.3 s and waited 1.2 s for a core, within 5 s under a profiler. It decrypted every fragment ahead of the commits.

## What each change gains

64 servers, 200 writers on 25 machines, 20 readers. **The hosts were overloaded:** the median machine had 0.4 to 0.8 cores stolen, and every tenth 2. The variants alternated in three rounds.
The first run was also the machines' first use.

| Variant | Saved GB/s | Commit p50, ms | fsync p50, ms |
|---|---|---|---|
| 12dbbc6 | 2.95, 4.61, 3.78 | 25, 18, 20 | 78, 57, 65 |
| Threads of their own for fragments | 3.86, 4.45, 3.83 | 17, 19, 19 | 58, 60, 64 |
| The primaries get 0.03 of their fragments | 4.48, 4.27, 4.51 | 18, 16, 16 | 54, 57, 55 |
| **Both, which was chosen** | **4.53, 4.88, 4.63** | 16, 13, 14 | 51, 46, 54 |
| Both, without `SCHED_BATCH` | 5.03, 4.68, 4.21 | 16, 13, 20 | 49, 47, 60 |
| Both, with two small log writes at once and no batching of entries | 4.96, 5.15, 3.97 | 16, 13, 20 | 50, 44, 66 |
| Both, with four columns instead of eight | 4.54, 4.43, 5.00 | 17, 16, 14 | 52, 55, 49 |

The threads alone are within the noise, and add 1 to 14% to the avoidance. On another such cluster, in single runs, avoiding the primaries gave 5.49 GB/s against 4.82.
Avoiding all members by 0.2 gave 4.95. Avoiding two backups of each group besides the primaries gave 3.48, in a noisier minute in which the primaries alone gave 3.88.

**The avoidance ends when the primaries are 5% emptier than the median disk**, because even fill then outweighs it. That is 10 s on these disks of 25 GB, and
700 GB for each disk of 15 TB. On small disks, a long survey keeps only the threads' gain. The older design paid for its rate with index servers that stayed empty.

## At full size

Does the gain hold with 128 servers, 400 writers on 50 machines, and 40 readers? The median machine had 0.2 cores stolen. The variants alternated, after one warm-up. The servers were killed
3 s after the writers had ended, so lagging readers failed then. No reader had a wrong byte.

| | 12dbbc6 | With both changes |
|---|---|---|
| Saved GB/s | 12.3, 13.0, 12.5 | 13.9, 13.9, 12.3 |
| fsync p50, ms | 43, 43, 41 | 39, 38, 41 |
| fsync p99, ms | 124, 103, 130 | 103, 94, 151 |
| Commit p50, ms | 16.3, 16.0, 15.7 | **11.5, 11.0, 12.1** |
| Stripe p50, ms | 19.9, 19.4, 18.4 | **23.1, 23.1, 23.1** |

**The mean gain is 6%, half of what was lost.** The commit gains 5 ms and the stripe loses 4, because 112 servers now take the fragments of 128. The median server received
62% of its raw rate, and every tenth 75% or more. The writers' raw rate was 28.5 GB/s and the servers' 34.7, which limits saving to 22.8. These 10 s thus took 1.6 to 1.9 times the limit, and 1.8 to 1.9 before.
That is not comparable with the 2.8 of the 2 TB survey, which had faster links and includes its tail, and which was not repeated.

What stands in the way: a bare round trip from a busy machine to an idle one takes 4 ms, and an fsync needs three round trips in series between busy ones.

## Not built

| Option | Why |
|---|---|
| Committing at k durable fragments, while fsync still waits for k + 2 | A reference would replace saved bytes with bytes that have no redundancy yet |
| Sending the references together with the fragments | A dead writer leaves references to a stripe that never existed, which looks like a loss (P9). A confirmation must be replicated too, which restores the commit |
| Ending fsync at the stripe, whose manifests name every extent | It would remove the commit from the fsync. But a primary must then search the sets for a dead writer's stripes and replay them in order before it grants their bytes, also after a restart of all servers. This is the next step |
