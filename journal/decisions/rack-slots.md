# A rack holds two fragments of a stripe

A stripe had one fragment in each failure domain. Four racks stored 2 + 2, and losing one rewrote everything as replicas. Six stored 3 + 2, or 1.67 bytes
for each byte. On 16 servers, losing two left too few for 12 + 3.

## Options

All have one fragment on each host and three parity fragments. The ratios are calculated, and only the first option was built.

| Fragments in a rack | 4 racks | 6 racks | 8 racks | |
|---|---|---|---|---|
| Two, and a spare rack | 3 + 3, 2.0 | 7 + 3, 1.43 | 11 + 3, 1.27 | k + 2 fragments outlast a rack, so early acknowledgement is unchanged. A complete stripe outlasts a rack and a host |
| Two from writers and three after a repair, one spare slot | 4 + 3, 1.75 | 8 + 3, 1.38 | 12 + 3, 1.25 | A rack and a host then count as a possible loss, and stripes narrow while a rack is down |
| Three, and a spare rack | 6 + 3, 1.5 | 12 + 3, 1.25 | 12 + 3, 1.25 | fsync waits for nearly every fragment, and a lost rack leaves no redundancy |

Four racks still store twice the bytes. `parity_count = 2` gives them 4 + 2, at the [risk of two parities](parity-count.md).

The limit is a constant of a set, because the manager must know how many fragments a missing rack can have of any of its stripes.
New labels therefore retire the sets, and older stripes keep the old rule.

Without racks, stripes leave two hosts spare from ten hosts on. That costs 7% of space on 10, 4% on 12 and 2% on 16. On 8 it would cost 14%, and on 6 20%. The alternative
was to leave a stripe one fragment short. Its set would then never count as repaired, which pauses scrubs and refuses maintenance.

At first a rack that was out narrowed new stripes to 5 + 3, to keep another spare. That adds 12% of traffic to five sixths of the servers, so the rack now counts as the spare.

## Faults under a survey

`seamfs_scale_simulator --fault KIND [--silent] [--leader] --record-bytes 2048 --link-rate 1500000 --groups 96 --writers 24 --readers 2`, at 60% of the rate that
the same cluster reached when overdriven. The fault always takes the primary of the current records, and one manager. Each cell has the longest fsync and the worst 10 s, of one seed.

| Servers | Fault | Killed | Silent | Killed, with the leading manager | Silent, with it |
|---|---|---|---|---|---|
| 16 | Two of one group | 0.46 s, 0.97 | 0.94 s, 0.93 | 1.98 s, 0.82 | 2.16 s, 0.82 |
| 24 in 6 racks | Two of one group | 0.54 s, 0.96 | 1.00 s, 0.92 | 2.11 s, 0.81 | 2.20 s, 0.80 |
| 24 in 6 racks | A rack | 0.58 s, 0.96 | 0.98 s, 0.92 | 2.13 s, 0.81 | 2.22 s, 0.80 |
| 24 in 4 racks | A rack | 0.63 s, 0.95 | 1.03 s, 0.91 | 2.16 s, 0.80 | 2.25 s, 0.79 |

With the leading manager, the targets of 2 s and 0.9 are missed: its successor waits 1.5 s before any failover can begin ([later figures](takeover-time.md)). The racks rewrote no byte.
The 16 servers rewrote up to 78 kB, about one stripe, while they rebuilt 13 MB.

A tester logged each rewrite in four seeds at 4,000 records a second, which counted 137 to 248 kB. Most were inline bytes that became stripes, which the same
counter includes. Collection rewrote up to five stripes that were over 90% dead. Only one stripe was rewritten for lack of a slot: hedges had left duplicates on both
spares. Deleting those duplicates first avoided the rewrite, but at k + 1 distinct fragments. That exception to S4 was not worth 63 kB, and was not kept.

On 12 local processes in six racks, on tmpfs at 10 MB/s, a rack and a manager were killed. The cluster rebuilt 24 MB, rewrote nothing, and stored 1.44 bytes
for each saved byte. The longest fsync took 32 ms, so that rack cannot have had the current primary.

## The simulator's check of L11

With racks, the fault that leaves the managers a minority of the servers failed 11 of 101 seeds. Its check demanded that nobody is marked down or suspended, although
the rule lets a manager disregard one silent rack. The check now derives from the partition whether that applies. If so, the nodes beyond the
partition may be given up, and the servers that the managers hear must stay up.

## Details of the design

These describe commit cb35149c.

### Width

A stripe has at most one fragment on each **host**, which is all servers whose addresses differ only in the port. On loopback addresses, each server is a host.
With four or more racks as failure domains, a rack gets two fragments if that makes stripes wider. Each such position is a **slot**.
Stripes leave slots **spare**, so that a loss is rebuilt by writing only the lost bytes: those of one rack, of two hosts from ten hosts on, and of one from five.
A loss of more rewrites the stripes as narrower ones.

From 40 disks on, a rack that is much smaller than the others is missing from some sets, whose stripes are narrower.
Failures lower k, never m. A rack that is out counts as the spare until its servers are removed, so new stripes keep their width.
