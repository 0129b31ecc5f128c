# CPU for each saved byte in 0.4.0

## Profile

12dbbc6, 16 servers on tmpfs, 100 writers and 10 readers, 4 GB, on eight cores of a busy machine. Handshakes are left out. The rows overlap a little.

| Share of the samples, % | Servers | Clients |
|---|---|---|
| Page faults, mostly of buffers that fill caches for the first time | 31 | 16 |
| `sendmsg`, `recvmsg`, `epoll_wait` | 18 | 20 |
| Handlers of messages | 13 | 9 |
| File writes | 5 | |
| Encryption | 2 | 6 |
| Parity | | 4 |

Page faults end once the caches are full, and are unusually slow on this guest. The rest is flat: no function of ours has 1% by itself.

GFNI computes the parity of 11 + 3 fragments in 0.031 core-seconds per GB, against 0.041 to 0.044 with ISA-L, in three alternating runs of 1,000 stripes. That is under 1% of a survey's CPU time.

## Against 0.3.0

An idle guest with 32 vCPUs, tmpfs, encrypted. The commits alternated, without a warm-up, so the first run of 38d0f23 also touched the machine's memory for the first time.
Both used the same `fragment_load` of 8 + 2, which reads 0.8 of the stored bytes.

| | 38d0f23 | b460a84d |
|---|---|---|
| 16 servers, 400 writers, 40 readers, 12 GB: saved GB/s | 1.83, 2.95, 2.68 | 2.84, 2.64, 2.52 |
| Core-seconds per GB: writers | 2.7, 2.6, 2.9 | 2.6, 2.7, 2.8 |
| Readers | 2.7, 1.9, 2.1 | 1.9, 1.9, 2.1 |
| Servers | 10.6, 5.3, 5.9 | 6.5, 6.6, 6.9 |
| TCP segments per record | 6.6, 5.9, 5.9 | 6.6, 6.6, 6.6 |
| Paced at 80% of that rate: write-to-read p99, ms | | 638, 478, 805 |
| One server, 8 disks, 2 cores: stored GB/s | 1.36, 1.26, 1.32 | 1.22, 1.16, 1.19 |
| Core-seconds per GB | 1.51, 1.58, 1.56 | 1.64, 1.71, 1.69 |
| One server, 16 disks, 12 cores: stored GB/s | | 4.63, 4.62, 3.78 |

- **The target of 1.4 times 38d0f23 is missed: the rate is the same.** The servers need about a fifth more CPU than in the warm runs of 38d0f23. The fourth member, the second commit of an fsync and
  the [threads for fragments](../decisions/commit-latency.md) may each contribute, and were not timed apart.
- A tenth of the rate on two cores is still lost, probably to the hand-off between threads.
- 5 GB/s with 16 disks is missed on 12 cores, where the better runs served 3.7 GB/s of reads. At 2.5 core-seconds per GB it needs 13 or 14 (calculated).
