# The rate of stripe repair

## Problem

On 24 servers with one core each, idle repair wrote 70 MB/s, which is 0.3 of the links' limit. Under a survey it wrote 28 MB/s, and
the fsync p99 rose from 243 to 654 ms. The one server examined was 95% busy, of which SeamFS took 20%: packets set the rate there.

`tests/scenarios/repair_pacing_test.cc` simulates links on which a stripe takes 13 ms, with a round trip of 2 ms. Rates below
are the bytes that decoding needs, as a share of all remaining links. The survey runs at 60% of its peak, which the links limit.
Each figure is one deterministic run.

| Servers | Code | Idle | Loaded | Survey's rate | Its p99 over the healthy one |
|---|---|---|---|---|---|
| 20 | Before | 0.58 | 0.54 | 0.50 | 8.4 |
| 20 | Changes 1 to 4; tolerated slowdown 1.7, at least 0.5 tasks for each member | 0.72 | 0.23 | 0.98 | 2.6 |
| 20 | Slowdown 1.5 | 0.72 | 0.20 | 1.00 | 2.5 |
| 20 | Slowdown 1.3, at least 1 task, growth of 4% for each update | 0.72 | 0.21 | 1.00 | 2.0 |
| 14 | The same | 0.53 | 0.17 | 1.00 | 2.4 |
| 14 | And change 5, in a shorter run whose healthy p99 was twice as high | 0.66 | 0.27 | 1.00 | 1.0 |

1. A rebuild asked all sources for their shapes and waited for the slowest. It now takes them from the listing: 30 messages
   instead of 58 for 12 + 3. Of the sources it skips those with the oldest unanswered requests.
2. The destination is the least busy of six draws, and runs the task.
3. Short checks of the sweep had raised the task count to its maximum before a repair began. It now rises only while it is reached.
4. Only primaries had measured the writers' latency. Every member now uses the put latencies that clients report.
5. Stripes are taken in random order. Neighbors avoid the same index members, which then got all rebuilds.

Changes 1 to 4 were not measured separately. A count that followed the slowdown in both directions oscillated between 0.5 and
2.1, because the latency follows an overload only after a second.

Sorting sources by the *age* of a request corrupted the heap of a real server, since the key changed between comparisons. Simulated
time stands still within an event, so only `bench/season.py` found it.

## Half of the idle rate

Loaded repair has 0.3 to 0.4 of the idle rate, short of the aim of 0.5. The survey takes about 0.6 of the remaining links, so half of
0.7 would fill them to 95%, and no p99 stays within twice its value there. The survey has priority.

On six simulated disks, in units of one disk's rate, repair writes 2.9 when idle, 1.1 under a survey at 60%, and 0.44 under
one that saturates them and keeps over 0.9 of its rate. With 2 instead of 1.5 tasks for each member it wrote 0.57, but the survey
fell below 0.9 with two of five seeds.

## On 40 machines

One run with four cores for each server, sets of 20 and links of about 310 MB/s, which allow 490 MB/s of rebuilt fragments.
Idle repair wrote 200 MB/s for 14 s and then 330; the cause of that step is unknown. Under a survey at 2.9 of 5 GB/s it wrote
63 MB/s for 6 s and then 112. The survey kept its rate, with an fsync p99 of 138 instead of 105 ms, and no server was demoted.
Since that left room, the tolerated slowdown was then raised from 1.3 to 1.6, and the growth to 6%. Simulated, that gives 0.28 instead of 0.27.

## With packed rows and the smaller demotion

`RepairUsesWhatTheSurveyLeavesOfTheLinks` took 155 s, because the simulator's cache of 4 KiB made each listing decode its blocks again. With 16 MiB it takes 58 s, and passes.
With all packing options at their production values it takes 15 s, but the idle repair uses 0.26 of the links where 0.55 is expected. In that run a healthy server was demoted for its
link during the repair. [Repair in partial sums](../decisions/repair-in-partial-sums.md) has the cause of such a demotion.
