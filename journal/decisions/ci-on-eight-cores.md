# CI on 8 cores

## Problem

CI took 23 minutes on 32 cores, with up to 100 GB of memory. Its machine now has 8 cores and 32 GiB, and a limit of 90 minutes.

## Options

| Option | Result |
|---|---|
| All stages one after the other | Not run. The preset `test` alone takes 44 core-minutes to build, and its `ctest` 32. Six builds and nine suites would exceed 90 minutes with a cold cache, and four ASan workers need all of the memory. |
| Fewer seeds or tests under the sanitizers | Rejected, because it weakens them. |
| The sanitizers in their own script, for a machine with 32 cores | **Chosen.** `.ci/run-sanitizers` runs the same suites. Nothing enforces that it runs for each change. |

The real-time suite now runs alone, since it no longer has eight cores of its own. Lint, packaging and fuzzing run one at a time beside the other suites, in idle time.

A first run of the functional suite at a low priority, beside eight other jobs and a load average of 50, failed 88 of 363 tests, and its managers' calls to etcd timed out. We blamed the load.
The next run, at a normal priority, failed from the same test on. The clusters of eight workers had filled their tmpfs, which has half of the memory by default:
each worker has up to three clusters of 0.9 to 1.6 GB. There is now one worker for two cores, and the tmpfs may take three quarters of the memory.

Three ASan workers beside three TSan workers exhausted 64 GiB, so those suites now run one after the other.

## The question for a borrowed machine

Do the fixes of deletion proofs, shutdown and copies pass under ASan and TSan? One machine with 32 cores answers it.

Its first run, of 65fa8cc3, had no report from ASan, and TSan's `ctest` passed. These tests failed:

| Failure | Cause |
|---|---|
| Six copy tests under TSan | The tests' fault library closed descriptors by a raw system call, which TSan cannot see. It now calls the next `close` |
| `test_survey_survives_two_destroyed_servers_and_a_crash_of_all_others` | That commit kept rewritten stripes without a way to free them, which 3bc3c364 added |
| The last tests under TSan | The kernel killed seven processes for lack of memory |
| `test_disk_of_another_installation_is_refused` under ASan | Not established. It ran during that shortage, in which etcd lost its quorum. It passed 11 of 11 runs without a sanitizer |
