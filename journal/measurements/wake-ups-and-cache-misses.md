# Wake-ups and cache misses in the servers

## Problem

After [cpu-per-record.md](cpu-per-record.md) the survey on tmpfs was still far from 6 GB/s, and the plan was
to shard the server's lock. Two measurements came first.

**The roofline.** `bench/byte_roofline.cc` only moves the bytes: four loopback hops, five checksums and three
file writes, in 32 independent lanes. It saves 11.8 GB/s at 2.6 core-seconds per GB. So the machine allows
6 GB/s, but only with as much again for everything else, and with no idle core.

**A cache line from another core takes 210 to 430 ns** on this 32-vCPU guest (ping-pong between vCPU 0 and each
other one). That explains the flat profile: the functions at its top were those that first touch an object
from another thread, such as `ByteSizeLong` on the sending thread. System calls were already few, about 3.5 per
record in the servers, but each touches one of 2,640 cold sockets.

## Method

400 writers and 40 readers, 10 GB, six servers on a tmpfs whose segment files were already in memory. Old and
new alternate. Compilers were paused during a run, other tests were not, and the host took up to 12% of the CPU
time, so only differences within a row mean anything. [The total gain](#total-gain) is from idle machines.

## Changes

| Change | Before, saved GB/s | After | Also |
|---|---|---|---|
| `d0aa81c`: one lock acquisition per loop round, output batched over its events, headers coded under the lock, writes from the calling thread. Unencrypted | 2.38, 2.50, 2.71 | 2.78, 2.91, 3.17 | Disk writes per record 0.16 → 0.09 |
| The same, encrypted | 2.31, 2.23, 2.42 | 2.02, 2.50, 2.42 | No gain is visible. Servers 6.6 → 6.2 to 6.6 core-s/GB |
| `2c9a535`, `8e0e8a1`: one answer for the flushes of a frame; cheaper lease and commit lookups. Encrypted | 2.53, 2.58, 2.89, 2.91 | 2.43, 2.65, 2.91, 2.88 | No gain in rate. Writers 1.54 to 1.70 → 1.41 to 1.59 core-s/GB; their received messages per record 0.33 → 0.21 |
| `59fb7f4`: five network threads instead of four in a local cluster. Encrypted | 2.43, 2.65, 2.91, 2.88, 2.88 | 2.79, 2.82, 3.10, 3.16, 3.12 | Ten peer connections had put three on each of two threads, which ran at 70% to 90% |

The parts of the first and third rows were not measured apart. The clients' changes are in
[write-latency.md](write-latency.md), [write-back.md](../decisions/write-back.md) and [read-path.md](../decisions/read-path.md).

An idle write and fsync on tmpfs went from 0.97, 1.08 and 0.99 ms to 0.80, 0.85 and 0.81 ms with all of these.
What remains is six wake-ups in series.

## Total gain

`bench/one_machine.py cpu`, `756ec11` against the final code, alternately, with the clients' changes. Saved GB/s:

| Guest | Encrypted: before | After | Unencrypted: before | After |
|---|---|---|---|---|
| The one above, 8 GB | 2.58, 2.65, 2.68 | 3.42, 3.38, 3.51 | 2.99, 2.96, 3.14 | 3.58, 3.78, 3.69 |
| Another, with Linux 6.18 and a roofline of 7 GB/s, 16 GB | 1.29, 1.83, 1.85 | 2.09, 2.12, 2.14 | 2.06, 2.07, 2.12 | 2.22, 2.23, 2.34 |

Unencrypted, both reach about 0.3 of their roofline. The second guest was not profiled, and gained less.

## Failures and wrong guesses

| Attempt | Result |
|---|---|
| Shards, estimated by running 18 servers with one network thread each | 1.75 GB/s against 2.52. A writer's 32 records scatter over three times the connections, and small messages per record rose from 0.40 to 0.93. Sharding the lock was therefore not built. |
| No task thread: every network thread takes the lock and runs to completion | 1.71 and 1.87 GB/s (4 and 6 threads) against 2.52 |
| Threads of their own for peer connections | 2.72 to 2.81 against 2.62 and 2.78 |
| 8 or 10 network threads | 2.86 to 3.21 against 3.16 and 3.46 |
| Admitting 16 or 48 MiB per server instead of 256, to keep bytes in the caches | 2.35 and 2.69 against 2.62 and 2.78 |
| Pinning each server to three cores | 2.91 and 2.75 against 2.93 and 2.81 |
| `SCHED_BATCH` for the servers' threads; a lower priority for their network threads | 3.38 and 3.05; 3.13 and 2.85; against 3.46 and 3.16 |
| Software prefetch ahead of AES-GCM | Its share of the profile did not fall |
| Link-time optimization | 3.46, 3.26 and 3.17 against 2.97 and 3.26 |
| Huge pages for every heap | 2.65 and 2.56 against 2.93 and 2.81 |
| Waking the disk thread before the direct socket writes | Idle fsync 1.31, 1.41, 1.44 ms against 1.31, 1.34, 1.44 |
| Zeroing new segments while the log is slow (`4b90508`, removed) | Idle fsync on disk 1.11, 1.15, 1.21 ms against 1.28, 1.25, 1.25. It doubles the bytes of a light load and delays a start on a slow disk. |

**CUBIC beats BBR here**, unlike in the earlier, noisier trial: 3.35, 3.46 and 3.27 GB/s against 3.14, 3.22 and
3.12, with 6% to 10% less server CPU. SeamFS still leaves the choice to the host, because CUBIC is Linux's default
and a site that changed it may depend on that. All other figures use this machine's BBR.

## What is left

One unencrypted profile at 3.1 GB/s, as shares of the 32 cores:

| | Share |
|---|---|
| Servers: copies and checksums | 15% |
| Servers: TCP, page allocation and wake-ups in the kernel | 14% |
| Servers: logic and the transport's own code | 13% |
| Servers: the tmpfs inode lock and write path | 3% |
| Writers and readers | 24% |
| Idle, although threads wait in run queues about as long as they run | 20% |
| Other processes and the rest | 11% |

The servers' first two rows alone cost more per GB than the whole roofline. Its lanes keep each block in one core's
cache from the receive to the write. A server hands it from thread to thread, with 600 MB in flight, so every copy
reads main memory: the same send cost a fifth as much from the hot encryption buffer. **6 GB/s is missed**, and no
single part is left whose removal would reach it.
