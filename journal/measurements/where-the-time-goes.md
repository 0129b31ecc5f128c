# Where the time of the 2 TB survey goes

## Questions that one machine cannot answer

1. With 400 unpaced writers and 40 readers, how far is the 2 TB survey from the limit of the links, and what do the machines do meanwhile?
2. What do two lost servers of one index group cost in mid-run, on servers that end 85% full?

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
