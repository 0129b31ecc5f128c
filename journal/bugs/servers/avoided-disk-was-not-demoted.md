# A slow disk that writers avoided was not demoted

- **Symptom.** `SlowResourceTest` with a disk at a tenth of its speed failed whenever an unrelated change moved the schedule: the survey kept its rate, but status named nobody.
- **Cause.** The disk was late for 2.4 s, 0.1 s less than a demotion needs. Writers then sent it 1% of its load, and it showed no delay.
- **Rejected.** Counting an avoided disk as late: its last measured speed stays, so it would never return.
- **A second miss.** A primary with a stalled outbound link delayed an fsync by over 1.5 s in 3 of 20 seeds. Its disk's write rate, which shows only inbound traffic, had excused it as saturated.

Failures in 18 seeds of the simulator:

| Option | The slow disk | A hang of 0.8 s counts as failed |
|---|---|---|
| Before | 4 | 0 |
| No excuse for a long stall of commits, and unfit after 0.95 s instead of 1.1 | 4 | 4 |
| That, and late time counts twice at under a fifth of the median speed | 0 | 4 |
| The same with 1.1 s (chosen) | 0 | 0 |

The stalled link passed these 18 seeds with every option, so they do not show its gain. `GroupsOfThree` with `Cpu10Inline` exceeded its p99 in one of three seeds, which was not examined.

A member of a group of three with 1% of a CPU delayed an fsync by over 1.5 s in 6 of 16 seeds, because it counted as failed too late for the handover.
The limit is now 0.95 s only for a target that lacks CPU time. The longest fsync of 16 seeds is then 1.21 s, and no short pause or hang counts as failed in 18 seeds.
