# Baseline

The tag `baseline` is commit `c3cd6b0`, the first with the survey benchmark. All figures: six servers on one
32-vCPU machine with one disk, default settings, one run each. Compilers and simulators were running beside
them (load average 30 to 70), so the rates are lower bounds. `survey-speed.md` compares it with later code
on an idle machine.

| Run | Result |
|---|---|
| 400 writers, 40 readers, C API, 10 GB | 0.447 GB/s saved, 0 wrong bytes, 0 revokes, 0 callbacks, 0.0056 lease round trips per record (0 after each writer's first 16 records) |
| SIGKILL of all 12 processes, then `seamfs local up` | serving after 3.8 s; all 10,003,306,000 bytes and the size verify |
| 16 writers, 2 readers, 18 mounts, 10 GB | 0.395 GB/s saved, 0 wrong bytes; the readers verified only 0.26 GB/s |
| 100 writers, 10 readers, header and samples as separate writes, 3 GB | 0.864 GB/s saved, 0 revokes, 0.0079 lease round trips per record (0 after the first 16) |
