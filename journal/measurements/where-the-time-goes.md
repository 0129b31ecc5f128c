# Where the time of the 2 TB survey goes

## Questions that one machine cannot answer

1. With 400 unpaced writers and 40 readers, how far is the 2 TB survey from the limit of the links, and what do the machines do meanwhile?
2. What do two lost servers of one index group cost in mid-run, on servers that end 85% full?
3. With columns, do 1,000 and 2,000 writers keep the rate, and does one file's index take 1.06 million records a second?

The smallest cluster: 2.6 TB need 128 servers with 25 GB each.

## Method

`bench/fleet/` runs the survey and prints the figures. 3 managers, 128 servers, 50 writer machines and 40 reader machines, all virtual with
4 vCPUs on shared hosts, whose processors differ by up to a factor of 2. The round trip is 2 ms, and traffic passes through user-space tunnels on the
machines' own cores. Default settings, encrypted, on real disks. One run of each commit.

**The limit** is the slowest of three stages, each at its raw TCP rate, measured on the same machines a minute earlier (`bench/network_roofline.py`).
Writers send 1.25 bytes for each saved byte and servers receive them. Readers receive one.

## fc09549: spans, three members, a wait for every fragment

Two members of four of the file's index groups were killed after 122 s. Every byte verified, without an error.

| | Writers | Servers | Readers |
|---|---|---|---|
| Raw rate in all, GB/s | 35.9, sending | 39.2, with both directions busy | 11.5, receiving |
| Least time for 2 TB, s | 70 | 64 | **174** |
| Half of the machines, 90% and the last had finished, s | 227, 246, **277** | | 250, 276, **303** |
| Median machine up to 246 s, % of the time: computing (SeamFS alone) | 24 (8) | 36 (11) | 33 (7) |
| Its CPU was stolen (ninth decile) | 7 (14) | 7 (20) | 6 (19) |
| Sending, receiving, as % of its raw rate | 30, 0 | 24, 30 | 0, 74 |
| On disk | 0 | 25 | 0 |
| Waiting | 98 in fsync: 34 for the stripe and 64 for commits | For requests | For lookups, which include the writer's fsync |
| Why the last was last | A slower machine: 34% stolen, stripes in 32 ms against 19 | | A slower machine: 44% stolen, and half of the median's raw rate |

| Single requests, ms | p50 | p99 | Longest |
|---|---|---|---|
| `pwrite` | 0.004 | 0.05 | 2,965 |
| fsync | 52 | 268 | **7,364** |
| Stripe | 20 | 90 | 436 |
| Commit, 1.28 for each fsync | 24 | 218 | 7,248 |
| Lookup | 28 | 206 | 6,040 |
| Fragment read | 7 | 57 | 688 |
| Write to read | 115 | 20,401 | 100,668 |

The job took **1.7 times the limit**, which the readers' links set. Saving alone took 4.0 times its own limit. The rate was 7.2 GB/s, 8.8 while all writers ran,
13.4 in the best 10 s and **3.5 in the 10 s after the kill**.

- **The machines mostly waited, and mostly for commits.** A commit is two round trips and one small disk write, about 6 ms, and took 39 on average. The servers of the
  file's groups peaked at 1.2 to 1.8 cores when a span reached them, against 0.7 on the median server. So coordination has to change: spread the commits over all
  primaries at every moment, and do not wait for the slowest member.
- The 16 groups of the file lay on few servers, because consecutive groups share members: one pair of servers was in four of them.
- The long tail is 31 s for writers and 27 s for readers. A writer cannot hand its records to another machine, so only a shorter fsync shortens it.
- Unpaced writers outran the slowest readers' links, which explains the write-to-read tail.
- With no other fault, the manager demoted servers 27 times and groups began 1,211 resyncs. Two running servers ended with 4.5 and 8.7 GB, and the others with 17.4 to 22.0 of 25.5.

## a1a6cb4: columns, four members, early acknowledgement, even fill

Other machines with the same raw rates, but **almost without stolen CPU**, so this run and the one above do not measure the change by themselves. The next section does.
The primary and a backup of one of the file's groups were killed after 95 s, a second apart. Every byte verified, without an error.

| | Writers | Servers | Readers |
|---|---|---|---|
| Raw rate in all, GB/s | 37.3, sending | 39.1, with both directions busy | 11.9, receiving |
| Least time for 2 TB, s | 67 | 64 | **168** |
| Half of the machines, 90% and the last had finished, s | 154, 177, **189** | | 177, 189, **246** |
| Median machine up to 177 s, % of the time: computing (SeamFS alone) | 34 (15) | 50 (17) | 51 (12) |
| Its CPU was stolen (ninth decile) | 0 (1) | 0 (2) | 0 (1) |
| Sending, receiving, as % of its raw rate | 39, 0 | 32, 39 | 0, **100** |
| On disk | 0 | 27 | 0 |
| Waiting | 97 in fsync: 40 for the stripe and 57 for commits | For requests | For their links |
| Why the last was last | A slower machine, with half of the median's raw rate. The two before it were not slower | | A slower machine: 24% stolen |

| Single requests, ms | p50 | p99 | Longest |
|---|---|---|---|
| `pwrite` | 0.009 | 0.07 | 274 |
| fsync | 42 | 107 | **1,031** |
| Stripe | 18 | 40 | 124 |
| Commit, 1.90 for each fsync | 17 | 71 | 973 |
| Lookup | 27 | 86 | 1,443 |
| Fragment read | 8 | 76 | 671 |
| Write to read | 638 | 59,056 | 116,870 |

The job took **1.5 times the limit**, and 1.1 times up to the 90%: the readers' links were full. Saving alone took 2.8 times its own limit. The rate was 10.6 GB/s, and 13.1 while all
writers ran. No 10 s of the first 130 saved less than 12.0, and **the worst second after the kill saved 11.5**.

- The running servers ended with 19.2 to 21.0 GB of 25.5. There were 6 demotions, and the only resyncs were the 64 that replaced the killed servers.
- Repair began after the replacement timeout of 60 s, and ended 41 s later.
- `seamfs holes` checked the 42.5 million records in 6.2 s, on 16 groups.
- Unpaced writers again outran the readers' links, so the write-to-read latency is backlog.

## Both on the same machines

Right after the second run. Each run had a new, empty cluster, lasted 16 s and had no fault. The versions alternated. Only the writers' reports were evaluated.

| 400 writers, 40 readers | fc09549 | a1a6cb4 |
|---|---|---|
| Saved GB/s | 15.3, 15.5, 15.9 | **13.5, 13.4, 14.1** |
| fsync p50, ms | 35, 35, 34 | 41, 42, 40 |
| fsync p99, ms | 101, 92, 94 | 92, 88, 88 |
| Stripe p50, ms | 19, 19, 19 | 18, 18, 17 |
| Stripe p99, ms | 50, 49, 48 | 40, 42, 41 |
| Commit p50, ms | 13, 13, 12 | 17, 18, 17 |
| Commits for each fsync | 1.33 | 1.92 |

**On quiet, empty servers the new design is 12% slower.** Its gain is in the tail, in failures and in even fill. The expectation that columns would shorten the median commit was wrong.

| a1a6cb4, no readers | 1,000 writers | 2,000 writers |
|---|---|---|
| Saved GB/s; in the last five seconds | 19.4; 21.8 | 19.1; 23.1 |
| fsync p50, p99, longest, ms | 69, 159, 393 | 132, 302, 817 |
| Stripe p50, commit p50, ms | 33, 29 | 63, 56 |
| Median writer machine, median server: % of the raw rate | 72, 67 | 71, 68 |
| Until every writer had connected and written, s | 1.1 | 4.6 |

`index_load` with 1,000 writers and 100 waiting readers, in 50 slices, committed and found 25.6 million records of one file with 32 groups at **1.46 million a second**. It moves no bytes.

## What stands in the way

**A commit takes as long as a stripe at every load:** 17 against 18 ms, 29 against 33, and 56 against 63. It carries a thousandth of the bytes, and needs about 6 ms. Commits queue behind
fragments, as [commit-latency.md](../decisions/commit-latency.md) shows.

[The commit's latency](../decisions/commit-latency.md) separates these causes.

## 84aeef68: half of the survey, paced, with overlapping sets and partial sums

Questions: does a paced survey keep its rate and its read delay up to 85% full, and how fast does the new repair run beside it? Neither needs the full size, so each machine has the load of
the 2 TB survey on half of the machines: 64 servers, 200 writers on 13 machines, 20 readers on 20, 1 TB at 3.2 GB/s. One run. **The hosts were noisy,** and the writer machines had half of the earlier raw rate.

The primary and a backup of one group were killed after 160 s. All managers and servers were killed after 342 s and started 3 s later, while two writer machines still ran.
The readers verified every byte, without an error, and `holes` then passed in 12.6 s.

| | Writers | Servers | Readers |
|---|---|---|---|
| Raw rate in all, GB/s | 6.5, sending | 19.3, with both directions busy | 9.3, receiving |
| Least time, s | 192; **313** at the pace; 371 on the slowest machine | 65 | 107 |
| Half of the machines, 90% and the last had finished, s | 316, 356, **389** | | 354, 388, 389 |
| Median machine up to 356 s, % of the time: computing (SeamFS alone) | 36 (18) | 38 (17) | 29 (8) |
| Its CPU was stolen (ninth decile) | 14 (22) | 10 (27) | 10 (26) |
| Sending, receiving, as % of its raw rate | 73, 0 | 18, 22 | 0, 31 |
| On disk | 0 | 24 | 0 |
| Waiting | 83 in fsync, more for the stripe than for commits | For requests | For the writers |
| Why the last was last | A slower machine, whose link was full: 253 MB/s against the median's 393 | | It followed that machine |

| Single requests, ms | p50 | p99 | Longest |
|---|---|---|---|
| fsync | 73 | 210 | **1,127** on the 11 machines that ended before the restart, and 10,702 across it |
| Stripe | 48 | 147 | 1,275 |
| Commit | 17 | 86 | 10,469 |
| Write to read | 124 | **1,778** | 23,060 |

- The job took 1.24 times its paced duration, and 1.05 times what the slowest writer machine's link allows.
- Each 10 s of the first 310 saved **2.9 to 3.3 GB/s**. Those after the two kills saved 3.1. The median server ended 84% full.
- The managers demoted a server 26 times, and marked one running server down. Status was Degraded long before the kills.
- **Repair is the miss.** It began after the timeout of 60 s, and wrote 8.9 GB in the next 116 s, at 135 MB/s in the end. 36 of 51 sets still lacked fragments. A 26th of the link capacity that the
  survey left is 590 MB/s. The simulator reaches its aim on equal servers. The cause is not measured: the pacer may stay at its guaranteed share while latencies are noisy, and
  [a slow holder delays a partial sum](../bugs/tests/open-findings.md#scale). The a1a6cb4 run above repaired twice as many bytes in 41 s, on twice as many quiet servers.
- A second verification after the restart read 555 GB before it was stopped. It had begun too early, and reported only records of the last writer machine, which were not written yet.

## Power loss

3 managers, 8 servers and 2 client machines of 2 vCPUs, with 84aeef68. Twenty writers synced every 32 records, and twenty each record. All machines lost power at once in mid-survey, three times,
which dropped every write that had not been synced. After each restart, `--verify --saved-log` found every saved byte: 3.1, 0.9 and 0.5 GB. The first files were still whole after the third loss.

## The brief and the peak at full size

Questions that need the full size, because 2 TB need 120 of these servers and 17 GB/s need their links:

1. Does the paced survey keep 6 GB/s, an fsync of 2 s and a read delay of 3 s until the servers are 85% full, with two servers of one group killed? Does repair end in time?
2. Does the file verify after a kill of every process?
3. Do 1,000 writers with 100 readers save 17 GB/s for a minute, and do 2,000 writers keep 0.9 of that?

The program was 84bbcd72 without 6550ee42 and 10d0d42d, which change the mount and the handling of an invalid reply. 3 managers, 120 servers, 64 writer machines and 40 reader machines,
or 64 for the peak. One run each. The servers' raw rate was 28.9 GB/s in all, against 39.1 in the runs above, so the rates do not compare with those.

```sh
machine() { bench/fleet/machine.py --hosts $HOSTS --index $INDEX --servers 120 --writer-machines 64 --programs programs --directory /var/tmp/s --output results "$@"; }
machine network; machine start
machine survey --name brief --start-time $T --kill-time $((T + 160)) --end-time $((T + 440)) --interface $INTERFACE --survey-options "--bytes 2TB --rate 6.2GB --timeout 200"
machine kill; machine start  # Except on the two killed servers.
machine verify --name brief --readers 100 --survey-options "--bytes 2TB --threads 16"
```

### The brief

The primary and a backup of one group were killed at the same instant, after 160 s.

| | Writers | Servers | Readers |
|---|---|---|---|
| Raw rate in all, GB/s | 35.7, sending | 28.9, with both directions busy | 8.7, receiving |
| Least time, s | 70; **323** at the pace | 87 | 230; 370 on the slowest machine, when it was measured |
| Half of the machines, 90% and the last had finished, s | 325, 326, **333** | | 326, 332, **346** |
| Median machine up to 326 s, % of the time: computing (SeamFS alone) | 20 (9) | 46 (21) | 38 (9) |
| Its CPU was stolen (ninth decile) | 3 (9) | 4 (13) | 4 (19) |
| Sending, receiving, as % of its raw rate | 22, 0 | 24, 30 | 0, 75 |
| On disk | 0 | 19 | 0 |
| Waiting | 63 in fsync: 38 for the stripe and 25 for commits. The rest for the pace | For requests | For the writers |
| Why the last was last | A slower machine: 16% stolen, stripes in 39 ms against 33 | | A slower machine: 23% stolen, with a raw rate of 193 MB/s for the 155 that it needed |

| Single requests, ms | p50 | p99 | Longest |
|---|---|---|---|
| `pwrite` | 0.011 | 0.1 | 116 |
| fsync | 55 | 164 | **1,527** |
| Stripe | 34 | 92 | 1,242 |
| Commit, 1.91 for each fsync | 13 | 84 | 1,443 |
| Lookup | 51 | 128 | 1,745 |
| Fragment read | 10 | 67 | 1,611 |
| Write to read | 128 | **16,911** | 30,590 |

- The job took 1.07 times its paced duration, and 1.5 times the limit of the readers' links.
- **The rate missed 6 GB/s once.** Of the first 32 intervals of 10 s, 31 saved 6.1 to 6.5 GB/s and one 5.9. The worst sliding window saved 5.84, from 266 s, during the repair and on disks that were three quarters full.
  The eight seconds around the kill saved 6.0 to 6.6. The pace left a margin of only 3%.
- **The read delay missed.** A reader must receive 155 MB/s, and the machines' raw rates were 135 to 287. The p99 was 0.26 to 0.6 s on 29 readers, 1.3 s on one, and 6 to 30 s on ten.
  Nine of those ten had 15 to 28% of their CPU stolen, and none of the other thirty had more than 10%. Everything else on such a machine, including its tunnel, takes three times the CPU that the reader does, so a cheaper reader would help little.
- Repair began after the timeout of 60 s, and status showed full redundancy at 351 s, **18 s after the last writer**. It wrote about 20 GB, at 100 to 165 MB/s beside the survey and up to 700 after it.
  A 26th of the free link capacity is 810 MB/s, and [40 servers](repair-on-machines.md) had reached 240, so the rate does not grow with the cluster. Here the survey also had readers. The bottleneck at this size is not measured.
- The servers rebuilt or moved another 9 GB between 178 and 220 s, before the timeout. Status counted none of it as repair, so it was probably balancing.
- The running servers ended with 22.2 to 22.9 GB each, 87 to 89% full, which is 1.34 bytes for each byte. There were 31 demotions, and no running server was marked down.
- Every process was then killed. The 118 servers restarted, 100 readers verified all 2 TB in 137 s, and `holes` found 42,546,000 complete records in 7 s beside them and in 9 s afterwards.

### The peak

| 100 readers, 62 s | 1,000 writers | 2,000 writers |
|---|---|---|
| Saved GB/s; worst 10 s | **13.0**; 12.4 | **13.4**; 12.4 |
| Limit: the readers' links; the servers' links | 15.4; 23.1 | The same |
| Median reader, server and writer machine: % of the raw rate | **82**, 61, 49 | **85**, 67, 52 |
| Median server: computing (SeamFS alone), stolen, on disk, % | 62 (25), 5, 34 | 64 (27), 4, 33 |
| fsync p50, p99, longest, ms | 103, 285, **3,147** | 172, 738, **8,532** |
| Stripe p50, commit p50, ms | 60, 34 | 105, 51 |
| Write to read p50, p99, s | 1.4, 21 | 3.0, 25 |
| Until every writer had connected and written, s | 1.8 | 4.0 |
| Half of the reader machines, 90% and the last had finished, s | 63, 71, 87 | 66, 77; two were stopped unfinished |

17 GB/s are above what these readers' links carry, and the busiest links carry more than the alternative aim of 0.7. The writers do not wait for the readers, though, so their own limit is the servers:
those received 0.6 of their raw rate and sent 0.5, and a stripe waits for the slower ones among them, whose links were at 0.8 to 0.9. The longest fsyncs were in the commit, and [a later trace](../decisions/slowest-requests.md) found demotions behind such delays.

**Status raised a false alarm in all three runs.** Without any fault it counted up to 119,000 stripes that "await repair", although the servers rebuilt almost nothing: no byte before the kills or with 1,000 writers, and at most 38 MB each with 2,000.
[Those stripes had duplicates](../bugs/stripes/duplicates-counted-as-missing.md).

## f475c8bd: the brief and the peak after the changes to repair, handovers and demotion

Questions that need the full size, for the same reasons:

1. Does the 2 TB survey, paced at 6.6 GB/s, save 6 GB/s in every 10 s while two servers of one group are lost and repaired? Do the readers with sufficient links stay within 3 s?
2. Does [the new repair](../decisions/repair-beside-paced-writers.md) reach 800 MB/s beside it, and does the repaired file verify after a kill of every process?
3. What is the longest fsync of 2,000 unpaced writers after [the changes to handovers](../decisions/slowest-requests.md)?

3 managers, 120 servers, 50 writer machines and 40 reader machines of 4 vCPUs, with the commands above and `--rate 6.6GB`. One run each.
**These machines were faster and quieter than those of the run above,** whose readers received 8.7 GB/s in all and whose servers 28.9. So the two runs do not measure the changes.
The better read delay follows from the readers' links, and no code was changed for it. The program still had the primary's [wait for idle writers](../decisions/idle-writers.md), and lacked later corrections of the write-back.

### The brief at 6.6 GB/s

The primary and a backup of one group were killed at the same instant, after 160 s.

| | Writers | Servers | Readers |
|---|---|---|---|
| Raw rate in all, GB/s | 32.4, sending | 37.1, with both directions busy | 16.3 on the 38 that were measured, receiving |
| Least time, s | 77; **303** at the pace | 67 | 123 |
| Half of the machines, 90% and the last had finished, s | 303, 303, **388** | | 303, 387, **388** |
| Median machine up to 303 s, % of the time: computing (SeamFS alone) | 21 (9) | 37 (13) | 31 (7) |
| Its CPU was stolen (ninth decile) | 2 (8) | 3 (10) | 3 (9) |
| Sending, receiving, as % of its raw rate | 25, 0 | 22, 25 | 0, 44 |
| On disk | 0 | 18 | 0 |
| Waiting | 48 in fsync: 33 for the stripe and 23 for commits, which can overlap. The rest for the pace | For requests | For the writers |
| Why the last was last | A slower machine: 25 to 42% stolen, and a round trip of 40 ms against 6 | | Eight readers followed that machine |

**Every manager and server was killed at about 350 s, while that one machine still wrote.** The kill was meant for the finished survey. The last column below has the 49 writer machines and 32 readers that had ended before it.

| Single requests, ms | p50 | p99 | Longest | Longest without that machine |
|---|---|---|---|---|
| `pwrite` | 0.014 | 0.1 | 215 | 215 |
| fsync | 40 | 124 | 7,379 | **1,044** |
| Stripe | 27 | 76 | 1,342 | 239 |
| Commit, 1.91 for each fsync | 9 | 49 | 7,114 | 956 |
| Lookup | 57 | 103 | 2,282 | 1,007 |
| Fragment read | 6 | 42 | 721 | 478 |
| Write to read | 107 | **239** | 7,458 | 1,133 |

- The worst sliding 10 s of the first 303 saved **6.51 GB/s**, during the repair. Each of the nine seconds around the two kills saved 6.6.
- The slow machine's longest fsync before the restart was not recorded by itself. It saved at least 20 MB in each of its first 329 seconds.
- Write-to-read p99 was 197 to 256 ms on 38 readers, and 428 and 856 ms on two that followed the slow machine. The raw rates of 38 readers were 323 to 577 MB/s, for a share of 165. Those of the other two, with 226 and 243 ms, were not measured.
- Repair began after the timeout of 60 s, and status showed full redundancy at 256 s, 47 s before the paced end. It wrote 22 GB in 34 s, which is **650 MB/s, and 840 in the 24 s that wrote 92% of them.**
  That counter includes balancing. Status's count of incomplete stripes gives 825 for that period. The rest is a start of 2 s and a tail of 8 s, in which fewer than half of the 29 sets still worked.
  The mean fsync rose from 41 to 65 ms. The servers again rebuilt or moved 11 GB before the timeout.
- Eight servers were demoted during the first 303 s, at most three at once. The running servers ended with 1.28 bytes for each byte, 87% full.
- After the restart of 118 servers, 90 readers verified all 2 TB in 134 s. No byte was wrong, then or during the survey.

### The peak with 2,000 writers

A new cluster on the same machines, 100 readers, 62 s, no fault.

| | |
|---|---|
| Saved GB/s; worst of six intervals of 10 s | 14.7; 14.1 |
| Median reader, server and writer machine: % of the raw rate | **88**, 56, 61 |
| Median server: computing (SeamFS alone), stolen, on disk, % | 63 (24), 5, 34 |
| fsync p50, p99, longest, ms | 168, 671, **3,921** |
| Stripe p50, commit p50, ms | 103, 46 |
| Write to read p50, p99, s | 2.1, 40 |
| Until every writer had connected and written, s | 7.9 |
| Half of the reader machines, 90% and the last had finished, s | 66, 95, 96; two were stopped unfinished |

**The longest fsync still misses 2 s.** It was at most 1.4 s on 45 writer machines, although eleven servers were demoted, and 2.2 to 3.9 s on five with consecutive writers.
The one of those whose progress was examined stalled from 37 to 40 s. At 37.5 s the manager demoted a server whose disk had a delay of 3.5 s. Consecutive writers share a column, so that server may have been their primary. This was not traced.
