# Series on 24 and 40 machines

The figures are in `docs/scaling.md`. Those on 40 servers are of ab3119c, and those on 24 of 27b7dc4. The 80 servers were not rerun,
so the gain of [weighted index members](../decisions/index-weights.md) and of [the cheaper primary](primary-cost.md) at that size is unknown.

## What changed between two series on 24 servers

| Longest fsync, s | ac7ade7, one try | 27b7dc4, worst of three |
|---|---|---|
| Disk at 5 MiB/s, 1.5 MiB/s, 10 operations a second | 0.76, 2.47, 1.90 | 0.51, 0.69, 1.78 |
| Link at 43, 13, 1.3 Mbit/s | 0.72, 0.57, 0.85 | 0.65, 0.81, 1.46 |
| CPU at 1/6, 1/20, 1/200 | 0.57, 1.80, 1.40 | 0.79, 2.22, 1.32 |

- The load of 0.3 GB/s was 60% of the first series' peak of 0.51. The later code reached 0.62 to 0.69 on other machines, so it ran at under half.
- A CPU at 1/20 is the worst case. It still answers heartbeats, so it is demoted rather than marked down. Its three tries took 1.80, 2.22 and 1.45 s.
- The victims of disk and link faults were chosen before the series, and an earlier demotion may have moved the primary.
- A first try of the client's partition killed no primary, by a fault of the script, and was repeated.
- With 5.3 million references, a double failure stalled for 16.0, 15.9 and 12.8 s. The receiver needs 6 to 7 core-seconds on a large
  machine, and these have one vCPU. The group does not serve until a second copy is complete.
- Repair on ac7ade7 ran at 70 MB/s idle and 28 under the survey, nearly tripled fsync's p99 and demoted five healthy servers. That led to
  the changes in [stripe-maintainer.md](../decisions/stripe-maintainer.md). Its pacing was loosened after the run on 40 servers, and not measured there again.

## 40 servers

- Both versions need about 12 s to reach their rate. The last three seconds saved 5.9 and 5.6 GB/s, against 3.7 and 3.8.
  In a profile of a small server's first seconds, zeroing new pages took 28% of its CPU time, which may explain that.
- The 240 clients needed up to 4 s to connect to managers of one vCPU. Some started late in the second run, whose write-to-read p99 is 1.2 s.
- 40 of 400 writers at 15 MB/s cost the servers 7.6 packets per record against 12.8, and 12.3 to 13.0 core-seconds per GB against 19.9 to 20.9.
- One idle writer's fsync per record has a median of 8.1 to 9.2 ms against 7.7 to 8.9, and a p99 of 19 to 20 against 15 to 18.

## What the runs found

- The kernel's TCP counters include the tunnel's own segments of 1,400 bytes, which gave 68 for each record. The figures above count
  packets on the inner interface.
- A fault at a random server rarely meets the one primary that a survey uses. `seamfs layout` was added to aim at it.
- After the power loss, status listed both surveys as affected, although neither used a waiting group. It did the same after an accepted
  loss, where the manual advises deleting the listed files. It now checks each file's layout.
