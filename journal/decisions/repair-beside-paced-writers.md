# Repair beside paced writers

Beside the paced 2 TB survey, repair wrote 150 MB/s on 120 servers. The aim is 800, and twice the rate of 40 servers.

## Questions that one machine cannot answer

1. Which of the pacer's rules holds repair back beside a paced survey with readers, and do completions, balancing or listings take its tasks?
2. What does each further task cost the survey, and where do the machines limit the rate?
3. On 120 servers: what does each change gain, and does the rate grow with the cluster?

Processes on one machine share their cores and have no links. The smallest cluster that keeps overlapping sets after three losses has 44 servers.

## Method

Virtual machines with 4 vCPUs on shared hosts, a round trip of 2 ms, encrypted, on real disks. Links are tunnels on the machines' own cores. The replacement timeout was 5 s.
An unpaced survey filled the disks first. An instrumented build logged each set's tasks, and switched between the old and the new rules by the clock. **Each size ran once,** so a row is a window of 6 to 24 s, and later rows have fuller disks.

| Servers | Their raw rates, MB/s | Stolen CPU: median, ninth decile | Writers, readers | Pace |
|---|---|---|---|---|
| 44 | 92 to 551 | 8%, 30% | 136, 14 | 2.25 GB/s |
| 120 | 36,800 in all | 2%, 10% | 400, 40 | 6.6 GB/s |

The 120 hosts were quieter than those of the run with 150 MB/s, whose raw rate was 28,900. **That figure was not reproduced:** the old rules wrote 330 to 680 MB/s here.

## The causes

With a fixed count, on 42 running servers. *Utilization* is the share of the time in which a writer has a flush in progress.

| Tasks for each member | Rebuilt MB/s | Task, ms | Median CPU, % | Mean fsync, put, commit, ms | The pacer's slowdown | Utilization |
|---|---|---|---|---|---|---|
| 0 | 0 | | 29 | 54, 24, 15 | | 0.57 |
| 1.5 | 99 | 103 | 35 | 58, 25, 18 | 1.04 | 0.62 |
| 3 | 185 | 106 | 42 | 59, 26, 19 | 1.10 | 0.64 |
| 6 | 245 | 159 | 47 | 68, 25, 25 | 1.16 | 0.73 |
| 12, in only 12 sets | 272 | 245 | 49 | 81, 24, 32 | 1.20 | 0.86 |

The survey kept its rate in every row.

1. **The pacer depended on a slowdown of 1.12.** A task is about 14 round trips in sequence, so the rate needs 6 to 12 of them for each member. With transfers above 12 ms, the pacer allowed more than 1.5 only while the writers'
   latency was within 1.12 of the usual one. The measured values were 1.03 to 1.2, so any drift switched between 1.5 tasks and many. The limit was meant for writers that saturate the cluster. A paced writer loses nothing
   until its utilization reaches 1, and no server could see that. The signal was also nearly blind: repair delayed commits, but most reports were of puts.
2. **Complete sets listed without pause.** Hedges leave a duplicate in 4 to 28% of the stripes. An idle pass found some, lost the race with their completion, and was repeated at once for that failure. Each of a disk's 16 sets also had the whole
   budget of a page in 2 s. That was up to 52 pages a second on 120 servers, each of up to 8,192 rows on 20 members. Their CPU time raised the latencies of cause 1, and grew with the stored bytes.
3. **Completions shared repair's limit and had priority.** On 120 servers they ran 150 tasks, and the minimum of 1.5 for each member is 180. In complete sets they had 1 or 2 tasks, and fell behind.

The coordinators, the number of sets, and the listing of the sets under repair were not the limit. All 29 to 30 degraded sets worked at once.

## The changes

- Clients report their utilization with their puts. Repair may grow while the mean is below 0.85, or the slowdown is within 1.12 as before. The limit of 1.6 stays, and now applies to the geometric mean.
- Repair has a pacer of its own, which keeps 2.5 tasks for each member in queues. Completions get 8 for each member, like the collector's checks.
- A failed deletion of a duplicate repeats a pass only within the listing budget, which the sets of a disk share.
- A set's share of its members is proportional to the members that it has lost.

| 120 servers, two killed | Rebuilt MB/s | SeamFS's share of the median server's CPU, % | Idle pages a second | Overdue completions | Mean fsync, ms |
|---|---|---|---|---|---|
| No repair, between idle passes | | 10 | 0 | 0 | 43 |
| Old, in four windows of 6 s | 370, 679, 336, 332 | 25 to 31 | 20, then 52 | 270 to 430 | 64 to 76 |
| The listing budget alone, as it took effect | 334, 488 | 29, 24 | 18 | 395, 53 | 71, 64 |
| And separate limits, with only 12 sets left | 315 | 26 | 1 | 0 | 61 |
| All but the shares (833e8dd7), after two more kills | **804, 862, 774, 787** | 23 to 26 | 1 to 5 | 0 | 67 to 79 |

Balancing began during the two middle rows and moved 325 to 530 MB/s, so they understate their changes, and do not separate them well.
In the last row the utilization was 0.72 to 0.80, and the worst 10 s saved 6.42 GB/s. The longest fsync of the whole run took 1.2 s, the worst reader's write-to-read p99 was 0.86 s, and no byte was wrong.

On 41 servers, the utilization and the separate limits gave 251 to 321 MB/s, so **120 servers repair 2.8 times as fast.** The old rules wrote 312 to 320 MB/s there while the slowdown stayed just below 1.12.

In the simulator, with delays of 4 to 50 ms that grow by a quarter (`PacedSurveyTest`), 14 servers rebuild 190 fragments a second with the utilization, and settle at 30 without it.

## The whole repair is slower than its plateau

The second repair wrote 29.5 GB in 47 s, which is **630 MB/s**. It took 4 s to reach its count, and the last 15 s had fewer than half of the sets. Two things made the sets end at different times:

- Three sets had lost both servers, and had twice the bytes but the same share.
- The sets measured unqueued transfers of 2 to 48 ms, and therefore ran 4 to 32 tasks for each member. The low values came from an earlier repair's state or from deletions of duplicates.

The shares, a cap of 16 tasks, a baseline from rebuilds alone and a faster start answer these. With them, [the 2 TB survey](../measurements/where-the-time-goes.md#the-brief-at-66-gbs) had 840 MB/s on the plateau and 650 in all, for a smaller repair.

| Limits on queues | Result |
|---|---|
| 1.5 times the unqueued time, as before | Sets that overlap see the same delays, so the one with the highest baseline displaces the others: 2.5 to 30 tasks on 41 servers |
| Tasks times the seconds of a transfer, at most 0.4, without a baseline (6ca2e6c2) | Equal for all sets. On saturated simulated links it ran 9 tasks where 3 give the same rate, and fsync's p99 was 2.3 times the healthy one. The promise is 2 |
| The same, with a slowdown of at most 1.4 or 1.3 | 2.3 and 2.1 times |
| 2.5 queued tasks, at most 16 in all (kept) | 1.9 times, in a repair of 3 s that includes its start. Without any allowance for queues it was 1.3, at the same rate |

## What stands in the way

At 800 MB/s the median server was 62% busy and sent half of its raw rate, and the busiest sent 0.6 to 0.7, apart from two outliers. From 840 to 1,400 tasks the rate rose only from 680 to 800 MB/s.
Each rebuilt byte crosses 11 links, and the tunnels and the kernel took over half of the CPU time. A much higher rate needs a code with cheaper repair, which is a new format.

Not changed:

- Balancing runs at least one task in each set, also beside a repair, and most of its tasks find nothing to move: 10,000 a second for 260 MB/s. Slowing it could fill the disks of an 85% full cluster unevenly.
- A completion lists all 20 members to delete one duplicate.
- A writer that computes between its fsyncs has idle time too, but loses rate when they take longer. Only the limit of 1.6 protects it.
- With seeds 2, 4 and 5 instead of the test's 1, the p99 of `RepairUsesWhatTheSurveyLeavesOfTheLinks` was 3 times the healthy one, with and without an allowance for queues. The cause is not traced.
