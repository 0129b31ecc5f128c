# Fragments on the index members

## The problem

Writers sent no fragment to the members of their file's groups, if those were at most a third of the targets. We believed that this
left 24 of 80 servers idle, so that excluding only the active groups could gain 1.3 times.

**That count was wrong.** Eight consecutive groups lie side by side on the ring, and the servers' samples of a 60 s survey show 12
without fragments. Nor are they idle. Of four cores, the eight primaries used 1.8 to 2.4 and the other four 0.6 to 1.1, against 2.3 to
2.9 on the servers with fragments. Unpaced writers drift apart, and all eight groups share the commits.

Two earlier runs on 80 servers already came close to the proposal, and both were slower:

| Fragments avoid | Saved GB/s | Stripe, commit p50 (ms) |
|---|---|---|
| The members of all 8 groups | 7.7 | 43, 16 |
| A file with 24 groups, too many to avoid all | 7.0 | 36, 28 |
| Prototype: the members of all 8 groups; nothing | 8.1 to 9.7; 8.1 | Commit 12; 33 |

## A queueing model

Our simulator lets small messages pass a link's queue, so a throwaway model compared the policies instead. Each machine is one queue, with a
cost for each packet and byte and a speed between 0.55 and 1.45. There are five unpaced writers and one reader for each server. Writers choose
members by lateness, as ours do, and do not hedge. The costs were set so that 80 servers save about the measured rate. **These figures are
not measurements.** The model's stripe is too fast (29 ms against 42), and it loses 12% with four groups where the machines lost 6%.

Each cell is the mean of four draws: saved GB/s, and the medians of stripe and commit in ms. The former policy is in bold.

| Weight of the active groups' members; of the other groups' | 16 servers | 24 | 40 | 56 | 80 |
|---|---|---|---|---|---|
| 0; 0 | 1.83 (47, 15) | 1.96 (86, 7) | **3.57** (71, 7) | **5.98** (37, 15) | **8.40** (29, 10) |
| 0; 1 | **1.77** (57, 8) | **3.21** (39, 10) | 4.96 (32, 16) | 6.36 (24, 28) | 8.72 (23, 26) |
| 1; 1 | 1.98 (29, 27) | 2.99 (26, 30) | 4.03 (20, 48) | 5.13 (16, 57) | 7.02 (16, 58) |
| 0.03; by their share of the targets | 1.88 (50, 9) | 3.24 (38, 10) | 4.88 (37, 13) | 6.21 (34, 17) | 8.65 (29, 10) |
| The same, with lateness to the fourth power instead of the second | 2.05 (42, 12) | 3.25 (37, 11) | 4.88 (32, 16) | 6.26 (30, 18) | 8.02 (24, 12) |

The model found another problem than the one we looked for. Forty servers form two sets of 20. Without 12 index members each has 14 left,
and a survey's stripe has 14 fragments. No writer can then avoid a slow member, and the slowest machine sets the rate.

## The decision

Index members are weighed down, not excluded (the fourth row). The other groups' factor is the square of twice their members' share of
the targets. It is deliberately low on 80 servers, where the real primaries have little room. This replaced the narrower stripes and
the third class of candidates. Disks also fill more evenly under one large file than with exclusion.

On 40 servers with 200 writers, in two runs of 15 s, this policy saved 5.12 and 4.82 GB/s (stripe 33 ms, commit 17), and 0.2.0 saved 3.19
and 3.29. Every server used 1.9 to 2.9 cores. The former policy did not run there, so **the change's own gain is not measured**.
