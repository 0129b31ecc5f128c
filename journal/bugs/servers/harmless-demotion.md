# Harmless demotion

This replaces the detector of [slow-targets.md](../../decisions/slow-targets.md).

## Problem

In a survey of 100 s on 80 healthy servers, three demotions for disk delays of 12 to 24 ms left groups with two
replicas for over 90 s. A server that paused for 350 ms of each second was not found, because the mean lateness of
its timers was 12 ms. The detector had 29 constants, and each busy target sent and received 1 MB/s of probes.

## Decision

No threshold separates a noisy machine from a mildly faulty one, so a wrong demotion must cost no redundancy. A member
now stays until its replacement is complete, unless commits wait 250 ms for it throughout 1.1 s.

| Signal | Verdict |
|---|---|
| A commit's whole latency | Not built. It is long in every hot group, and names no member. |
| The time for which a commit waits for one member alone | Chosen. The three members have the same mutations, so the load cancels. |
| Heartbeat round trips | Kept for pauses. Wrong guess: that they show slow links. A link that schedules its flows fairly lets them pass. |
| Clients report fragment latencies to the manager | Not built: 1,000 clients times 160 targets. |
| Clients tell each target its own latency | Not enough. At 100 times too slow the values queue on the slow link, and neither direction was demoted. |
| Late puts are also told to any other target | Chosen. Both directions are demoted after 3.7 s, without a further message. |
| A load test before the return | Deleted. A probation with real fragments finds the same disk, and writers can resend those. |

## What failed

- "A target that carries two thirds of its peak is merely saturated" missed links three times too slow, which still
  carried 0.83. A share of 0.9 missed one direction. The share is now 1 from a delay of 100 ms on, and two thirds below it.
- Pauses of 350 ms first counted as one long stall, because a fragment sample bridged the gaps. The stall now ends
  when the groups' own delay does.
- One median for puts and gets hid a slow disk or inbound link from the moment that writers had a spare to avoid it:
  the fast gets were the majority.

## Results

Simulator, eight servers at 60% of their disks' rate, one seed. Seconds until the demotion and the longest fsync, before → after.

| Fault | 3× | 10× | 100× |
|---|---|---|---|
| Disk, inline | 2.5, 0.4 → 3.0, 0.7 | 1.3, 1.1 → 1.2, 1.1 | 1.3, 1.3 → 1.2, 1.4 |
| Send, inline | 4.6, 0.5 → 6.0, 0.4 | 1.4, 1.3 → 1.5, 1.4 | 1.3, 1.4 → 1.2, 1.3 |
| Receive, inline | 2.8, 0.3 → 4.4, 0.3 | 1.3, 1.1 → 1.5, 0.9 | 1.1, 1.2 → 1.5, 1.7 |
| CPU, inline | 2.9, 0.5 → 1.2, 0.5 | 2.4, 0.6 → 1.2, 0.6 | 1.8, 0.9 → 1.4, 1.2 |
| Disk, stripes | 2.9, 0.3 → 2.7, 0.3 | 1.5, 0.8 → 1.7, 1.0 | 1.2, 1.2 → 1.4, 1.4 |
| Send, stripes | never, 0.2 → never, 0.1 | 1.7, 0.2 → 3.6, 0.1 | 1.4, 0.2 → 3.5, 0.2 |
| Receive, stripes | 2.9, 0.3 → 10.2, 0.2 | 1.2, 0.3 → 3.2, 0.2 | 1.2, 0.3 → 3.6, 0.2 |
| CPU, stripes | 2.3, 0.3 → 2.7, 0.3 | 1.5, 0.8 → 2.0, 0.6 | 1.2, 0.9 → 1.4, 0.6 |

The later runs also have other changes of 0.3.0, such as a spare failure domain for each stripe.

With a mild fault and inline bytes, the price is a lower rate during the copy: 0.83 to 0.93 of the healthy one from
5 to 9 s after the fault, where it was 1.0. Without the probes, the healthy p99 on these 6 MB/s links fell from 53 to 45 ms with stripes.
A sending link three times too slow is still not named under stripes. Its p99 is 1.2 to 1.7 times the healthy one.

Twelve real servers on one busy machine, on tmpfs limited to 15 MB/s each, one run: 25 s at full load demoted nobody. Disks 3, 10 and
100 times too slow were demoted mildly and named, with longest fsyncs of 0.4, 0.7 and 0.9 s.

On 24 separate machines, healthy servers were still demoted now and then, for delays of 44 to 191 ms, but never severely. A disk limited to
10 MiB/s was named as a link: writers avoided it, so it was idle when most of their late puts were reported. The cause is now taken from
the disk's peak delay of the last second. That was checked only in the simulator.

## Fewer false demotions, and idle probes

On 24 machines of one vCPU, stripe repair got five healthy servers demoted. Most false demotions named a link or a CPU, at 52 to 88 ms.
The exception for noise required two thirds of the peak write rate, which a target lacks whenever writers avoid it. A link or CPU now needs
100 ms, and is not demoted mildly during a repair. The same floor for disks was wrong: writers keep a slow disk's queue short, so its demotion
took 3.9 to 8.4 s in six seeds, against 2.7 to 4.3 s.

Deleting the load test was a mistake for idle clusters, in which a slow disk returned after 20 s. Extending the probation until there is load
would have left a healthy idle cluster unhealthy. So one probe is back, sized by the target's own peak rate and reported as an ordinary delay,
which needs no message and no rule in the manager. Its first version probed a loaded peer, and tripled the survey's p99.

The tests now also run with the default layout. With inline batches and long spans, the victim has a fraction of the mean load. Faults of
3 times then do no harm and are not demoted. A sending link 10 times too slow still carries that load, is not demoted either, and raises the
p99 from 56 to 433 ms.

## Slow is not hung

Six disks at 2.5 MB/s were all marked down, because the oldest of eight concurrent 2 MiB writes reached the age of 5 s. The timeout
now counts from the last completed write.

The floor of 100 ms was wrong for links too. With long spans, writers kept a link at a third of its rate below that delay, so it was never
demoted, and fsync's p99 rose from 51 to 189 ms in the simulator. A link or CPU that has lost throughput is now late from three times the
median delay on. That link is demoted after 4.9 s, and the p99 returns to 54 ms. The runs on separate machines predate this change.
