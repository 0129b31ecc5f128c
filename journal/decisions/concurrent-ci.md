# Running CI concurrently

## Problem

CI took 17 minutes on 32 cores at 0270fed, with serial stages and serial cluster tests. At 390 pytest tests and 431 C++ files,
clang-tidy alone costs 102 core-minutes, while the cluster tests mostly wait.

## Choices

All times are from a machine with a load of 60 to 140 on 32 cores. No serial run was timed beside them.

| Option | Result |
|---|---|
| pytest-xdist in one network namespace | Not run: a stopped node's port is free for any other worker's cluster |
| One network namespace per worker | **Chosen.** 6 workers: 266 s. Under ASan, 4 workers: 250 s. Under TSan, 5 workers: 316 s |
| Four stages at a time, with builds and lint at a low priority | **Chosen** from 16 cores on |
| Two processes for each simulator test | `simulator.metadata_loss` took 509 s under ASan. The three longest now have six |

## What the load exposed

- A killed process loses `/proc/PID/cmdline` before its last thread closes the descriptors. A restarted node then found its port
  in use, or its data directory locked.
- A killed lock waiter whose request was abandoned before its INTERRUPT arrived stayed in the queue.
- The collector's reads of a fragmented chunk used the store's budget without waiting for it, so one simulated read waited 37 times,
  27 s in all. A waiter now proceeds if no other waiter has during its delay.
- Overwriting a locked `pthread_rwlock_t` after `fork` gave 189 TSan reports. `ForkGuard` now counts in an atomic.
- A drained server kept fragments in 4 of 10 runs in which collection overlapped the drain. It now asks for one more repair pass.
