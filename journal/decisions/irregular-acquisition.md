# Leases for irregular acquisition

## The problem

Under 0.3.0, backlogs and corrections between live records saved 0.01 to 0.13 of the survey's rate, and a changing stride 0.15 to 0.2. The primaries spent their
time in cropping new strided leases against old ones. Three causes were in the client:

- Late writes lie at multiples of the stride from each other, so the search for one slot among others found ever new strides.
- Any two runs of one stride repeat each other. After a jump, 16 repeated writes passed for a period of 30 to 170 slots, each of which became a lease in every group.
- A pattern ended only by a revoke, and nobody else writes a node's own slots. A right pattern that ended before 256 writes counted as a failure.

## Options

| Option | Verdict |
|---|---|
| A write without a lease, under an intent that all writers share | Not built. If A's write returns and B then writes the same bytes, P6 demands B's. Neither has sent a message, so no server can order them without synchronized clocks. A read of a hole would also call every writer back |
| The bytes travel with the lease request | [Measured earlier](client-leases.md#sending-a-patternless-write-with-its-lease-request). `write` still waits for the round trip |
| Keep the lease on a node's slots in all rows | Not built. Write leases on saved records stop read-ahead, and make plain reads call back |
| Lease a backlog by the known stride, end unused patterns, and bound the primary's work | Chosen |

So a `pwrite` without a pattern keeps its round trip. In a profile, the lease table took 2.5% of the servers' time and the search for patterns 4% of the clients'. Most of the rest
of the difference is system calls and thread switches. `seamfs_pwrite_batch` shares them.

## Results

`IrregularWriteTest`, 12 simulated writers and 6 groups. Each cell has lease round trips, lease requests and revokes for each record.

| Workload | Before | After |
|---|---|---|
| One write in seven is a correction | 0.167, 0.269, 0 | 0.146, 0.152, 0 |
| A backlog of 30 in 200 rows | 0.073, 1.918, 0 | 0.007, 0.010, 0 |
| A backlog from before the file was opened | 0.108, 0.116, 0 | 0.007, 0.012, 0 |
| A new stride after 30 to 70 rows, writers in step | 0.635, 1.102, 0.013 | 0.079, 0.102, 0.012 |
| The same, up to 32 rows apart | 0.519, 1.087, 0.038 | 0.092, 0.114, 0.017 |
| A new stride after 3 to 7 rows | 0.978, 3.330, 0.296 | 0.981, 1.132, 0.015 |

`bench/irregular.py --servers 8 --writers 48`, an -O1 build on tmpfs, one run each, on four cores of a machine with a load of 75 to 165. The regular survey varied from 0.27 to
0.44 GB/s on loopback, so only large differences mean something. The mounts had 16 writers. These runs are too small to show the collapse of 0.3.0.

| Share of the survey's rate | Before, 2 GB | After, 2 GB | 2 ms, 1 GB | Mounts, 0.7 GB | Commits per fsync, 2 GB |
|---|---|---|---|---|---|
| Regular | | | | | 2.4 |
| `--backlog=50` | 0.77 | 1.10 | 0.89 | 0.90 | 3.1 |
| `--corrections=4` | 0.52 | 0.47 | 0.65 | 0.82 | 8.0 |
| `--change-crew=4` | 0.46 | 0.49 | 0.39 | 0.73 | 2.8 |
| `--change-crew=50` | 0.45 | 0.58 | 0.66 | 0.75 | 2.8 |
| `--random-slots` | 0.46 | 0.52 | 0.38 | 0.53 | 2.9 |
| `--random-sizes` | 0.54 | 0.52 | 0.56 | 0.55 | 3.0 |
| `--sort`, with the sorted bytes | 0.32 | 0.71 | 0.80 | 0.17 | 9.5 |
| `--shots`, 32 rows each | 0.52 | 0.47 | 0.51 | 0.43 | 4.6 |

From 0.45 to 4.5 GB, corrections saved 0.20 and 0.21 GB/s, and the backlog 0.26 and 0.46. The target of 0.7 is missed by these kinds of work:

- Corrections reach most groups of the file in each fsync, because band 0 has spans and a row of 48 writers has only two columns, whose groups change with the band. Their 40 records
  are two stripes, and the overwrites start the collector.
- Writes without a pattern wait for their leases. Under overload, write-back then cuts their batches: at 2 ms an fsync had 9 to 11 commits.
- A shot's file costs transactions for its creation, its size and its deletion, a lease from every group, and a commit to most of them, because its first spans are short.

Sorting through one mount was not examined. Connecting and the first write took 1.3 to 3.1 s through the C API in these runs, and 0.1 s through mounts, which were connected already.

## What failed

| Attempt | Result | Change, and its result |
|---|---|---|
| A revoke shortens a pattern, and any write in its slots counts for it | With 32 writers, one random write in 28 matches a stale pattern, which then looks successful: 12.7 requests for each record, and 0.04 GB/s | Only writes that skip no slot count |
| Relearning, while the search for periods was unchanged | 6.4 requests for each record in the simulator | The 16 repeated writes must be irregular: 0.10 |
| Predicted writes stay out of the history | 0.08 requests, but 16 equally spaced channels were not learned | Replaced by the previous line |
| A backlog starts only if no pattern expects the write | An old guess expected it without a lease: 0.072 round trips for each record | A backlog outranks a guess: 0.017 |

## On an idle machine

`bench/irregular.py` with 32 cores, 16 servers on tmpfs, 100 writers and 8 GB, on loopback. The two commits alternated three times. The old one has the benchmark and none of the changes to leases
or [small writes](small-writes.md). A run was stopped after 170 s, which the old one reached once in the backlog and once in the sort. One run of the new one failed in the corrections, probably by [a lost lease](../bugs/sessions/write-released-its-own-lease.md), which is fixed.

| Saved GB/s | 9c5245aa | 98476e56 | Its share of the survey |
|---|---|---|---|
| Survey | 2.50, 3.18, 3.11 | 3.15, 3.24, 3.15 | |
| Backlog | 0.14 | **3.03, 2.61** | 0.95, 0.87 |
| Corrections | 2.22, 2.48, 2.34 | 2.31, 2.20 | 0.73, 0.71 |
| Sort | 1.18, 1.47 | **2.29, 2.41** | 0.73, 0.87 |
| A new stride every 4 rows | 1.26, 1.10, 1.25 | **1.57, 1.55** | 0.49, 0.51 |
| No pattern | 1.59, 1.60, 1.56 | 1.67, 1.39 | 0.52, 0.47 |
| A file for each shot | 1.66, 1.87 | 1.76, 1.59 | 0.56, 0.57 |
| An fsync for each record | 0.45, 0.53 | 0.60, 0.53 | 0.19, 0.18 |

The last four miss their aims of 0.7, and 0.5 for the last. The first two of them still need a lease round trip for each record. An fsync for each record costs the servers 18 to 20 core-seconds
for each GB, against 5.5.
