# The default parity count

## Problem

Any m + 1 members of a stripe set share some stripe, so all such combinations are fatal. Groups use at most
8 triples per server. A stripe is also slower to rebuild, because each lost byte is decoded from k others. The
first default, 2 parities up to ten failure domains, was a guess.

## Model

`tests/shared/placement/loss_risk_test.cc` computes the table from the real planners' groups and sets.

- Servers have one disk and fail independently and for good, 4% a year each.
- Each holds 2 TB of file bytes. A rebuild starts after 60 s and moves 250 MB/s per server and direction.
- A group rebuild lasts as long as its busiest sender or receiver in the planner's replacement plan.
- A stripe rebuild is spread evenly over the set. Without a spare failure domain it also rewrites the stripes.
- The index holds 2% of the file bytes. References alone are about 0.2%; the rest allows for inline batches.
- With C fatal combinations of n servers, failure rate λ and rebuild time T, losses occur at C n λ (λT)ⁿ⁻¹.

Each cell has the fatal combinations, the rebuild time and the losses per year. Stripes add the index's rate.

| Servers | Three replicas | Index | 2 parities | 3 parities |
|---|---|---|---|---|
| 6 | 18, 101 min, 1.3e-10 | 18, 3 min, 1.1e-13 | 20, 428 min, 2.5e-09 | 15, 561 min, 1.9e-13 |
| 7 | 28, 84 min, 1.4e-10 | 28, 3 min, 1.4e-13 | 35, 390 min, 3.7e-09 | 35, 468 min, 2.5e-13 |
| 10 | 70, 68 min, 2.2e-10 | 70, 2 min, 2.6e-13 | 120, 340 min, 9.6e-09 | 210, 371 min, 7.6e-13 |
| 12 | 96, 68 min, 3.1e-10 | 96, 2 min, 3.6e-13 | 220, 324 min, 1.6e-08 | 495, 346 min, 1.5e-12 |
| 24 | 192, 68 min, 6.1e-10 | 192, 2 min, 7.3e-13 | 2024, 82 min, 9.5e-09 | 10626, 88 min, 5.1e-13 |
| 39 | 312, 68 min, 9.9e-10 | 312, 2 min, 1.2e-12 | 9139, 50 min, 1.6e-08 | 82251, 54 min, 8.9e-13 |
| 80 | 640, 68 min, 2.0e-09 | 640, 2 min, 2.4e-12 | 4560, 99 min, 3.1e-08 | 19380, 106 min, 1.6e-12 |
| 320 | 2560, 68 min, 8.1e-09 | 2560, 2 min, 9.7e-12 | 18240, 99 min, 1.2e-07 | 77520, 106 min, 6.6e-12 |

## Decision

Two parities are 15 to 52 times worse than replicas at every size, so the guess of ten was wrong. Three are
160 to 500 times better, index included. They stay better until stripe repair is about 6 times slower than
assumed on 12 servers, or 10 times from 24 on. Rebuild rates are assumed, not measured.

The default is 3 from seven failure domains. Twelve servers then store 9 + 3, or 1.33 bytes per file byte.
On 12 local servers, with 16 writers at 15 MB/s each and the machine overloaded by other work, disks wrote 1.42 to
1.66 bytes per saved byte in nine runs. With the writers' lateness rules disabled they wrote 1.41 to 1.42 in three.
A stripe as wide as its set has no spare, so each late fragment costs a narrower or an abandoned stripe.

**Six servers are an exception.** They need 4 + 2 to halve the bytes written. They have about as many fatal
triples as with replicas (20 against 18), but the rebuild takes four times as long, so the rate is 19 times
higher: 2.5e-9 a year, which replicas reach at 100 servers. `parity_count = 3` gives 3 + 3.

For three *simultaneous* losses no parity helps the index, whose triples are those of replication. With 3
parities the chance of some loss is then the same as with replicas, while a given file, on 8 groups instead of
all, is hit far less often. With four or more at once, stripes add their combinations: on 24 servers any four are
fatal, against about a third of the quadruples with replicas. `parity_count = 4` or racks as failure domains
address that.

The count first followed the servers that were not out, so failures lowered the parity just when it was needed.
Counting all servers would instead raise it when one of six is replaced. It now rises with the usable failure
domains and falls only by a drain.

## With a spare failure domain and a measured rate

Two of 24 machines were rebuilt under a survey at 70 to 100 MB/s of written fragments, or 38 to 55 MB/s read by each
server. That was with at most 6 tasks for each member; the limit is now 20. The test uses 38 MB/s for stripes, and keeps
the assumed 250 MB/s for replicas, which favors them. The cell for 3 parities on six servers is for 3 + 3, without a spare.

| Servers | Three replicas | 2 parities | 3 parities |
|---|---|---|---|
| 6 | 1.3e-10 | 1.1e-08 | 5.3e-11 |
| 7 | 1.4e-10 | 1.3e-08 | 1.7e-12 |
| 12 | 3.1e-10 | 9.7e-08 | 2.4e-11 |
| 24 | 6.1e-10 | 4.0e-07 | 1.4e-10 |
| 80 | 2.0e-09 | 1.3e-06 | 4.6e-10 |
| 320 | 8.1e-09 | 5.3e-06 | 1.8e-09 |

At equal rates, the spare alone lowers the ratio of six servers from 19 to 1.9. They remain the exception, because
2 + 3 would store 2.5 bytes for each byte.

## Both at measured rates

Granting replicas 250 MB/s compared an idle link with a loaded one, which made six servers look 85 times riskier. On 40 machines
under a survey, one run each, a server's stripes were rebuilt at 112 MB/s, for which each member of the set reads 70 MB/s. Its
replicas, only 1 GB, were rebuilt at 130 MB/s in all, and 210 in the best second. The model reaches 210 with 36 MB/s for the busiest server.
On 14 simulated servers with limited links, replicas likewise got 0.11 of the links and stripes 0.27.

| Servers | Default | Over replicas | If both had the same rate |
|---|---|---|---|
| 4 | 2 + 2 | 5.5 | 21 |
| 5 | 2 + 2 | 0.38 | 1.4 |
| 6 | 3 + 2 | 0.52 | 2.0 |
| 7 to 320 | k + 3 | 0.0005 to 0.0015 | 0.001 to 0.008 |

The margin of five and six servers is within the uncertainty of these rates, which were not measured at that size. Four
servers have room for neither a third parity nor a spare, so the only safer layout is replicas, at 3 bytes for each byte
instead of 2. The defaults stay: 2e-8 losses a year is the rate of replicas on 24 servers.

## Details of the design

These describe commit cb35149c.

### Parity and the risk of loss

[Overlap](overlapping-sets.md) makes up to 16 times as many quadruples of servers fatal, and rebuilds shorter. On 120 servers, that lowers the stripes' rate of
loss to a quarter. If four of them fail at the same moment, however, some stripe is lost in 5.6% of the cases instead of 0.35%.

On four servers the default survives any two losses, but is riskier than replicas, because a rebuild rewrites every stripe.
`stripes = false` avoids that. On six, `parity_count = 3` stores 2.5 bytes per file byte instead of 1.67, and is safer in both rows.
At any parity, the simultaneous loss of three servers of a group puts that part of the index at risk.
