# Tests that do not race the failure detector

## Problem

Three runs of CI in a row failed by one test each. Functional tests ran under a failure detector of 0.9 s, with 14 pytest workers of up to
22 daemons on 32 cores. Each earlier fix had made one test tolerate a stall, and `is_healthy()` had come to ignore all demotions.

## Options

| Option | Result |
|---|---|
| Multiply all of about 290 durations by one factor | Rejected without a trial. Leases are among them, so every kill would wait for the longer lease. |
| A setting for each timeout | Rejected. The timeouts depend on each other's order, which users would have to know. |
| One lower bound, for the timeouts after which a *connected* server counts as failed | Chosen. A killed process is still detected by its closed connections: in under 0.5 s in the simulator, with either setting. |
| The same bound for a manager's takeover | Rejected. Nothing but that timeout detects a killed manager, and each cold start waits for it. It is also the leader's lease, so all managers must agree on it. Elections can therefore still happen under load. tmpfs removes their usual cause, a slow fsync of etcd. |

The fixture now fails on a failure or an exit that the test has not announced. Its first run flagged two tests, which both revoked a
server's certificate on purpose. A tester (a model) found that it missed the crash of a restarted node, and that no sanitizer
covered demotion any more. Both are fixed. It does not watch etcd or mounts.

## Compile and lint time

CPU seconds for three typical sources, one run each on a busy machine:

| | GCC `-O2` | GCC `-O1` | GCC `-O0` | Clang `-O1` |
|---|---|---|---|---|
| No precompiled header | 45 | 36 | 35 | 34 |
| The libraries' headers precompiled | 34 | 29 | 26 | 26 |
| Also the generated messages | | 17 | | 18 |

We had guessed that optimization dominates. Half of the time is parsing, mostly of the messages, so the test builds precompile those. The
release build and clang-tidy do not, so they still detect a missing `#include`. Relative paths let all checkouts share the compiler cache:
a second checkout hit 71 of 71 files.

clang-tidy 19 took 26 s for one source, and no check had more than 8% of that: all of them traverse the system's headers. Version 22 skips those, and
takes 6 s. A source that has passed unchanged takes 0.4 s.

## Rules without tests

The review had listed ten `SEAMFS_RULE` names that no test disables. The lint check found 17, because four were removed only from a Python model of
the protocol, and three were only named in comments. Existing tests detected the absence of those seven, so `seamfs_add_rule_test` runs such a test without its rule.

## What the first runs found

| Failure | Cause |
|---|---|
| `placement_test` did not compile | It still called a function that the space ledger had deleted |
| Two tests of `SessionManager` counted a call too many | Their scripted manager took the new release of inode leases, which has no response, for a call |
| `test_open_deleted_file_is_not_free_space` | [A bug](../bugs/space/deleted-bytes-in-the-tail-segment.md) |

None depended on load, although other builds kept the load average between 60 and 130.

We then tried seven workers under ASan beside nine under TSan. An ASan worker takes about 8 GB, the machine ran out of its 125, and the kernel killed two servers, which the fixture reported.
Six tests failed in those minutes: one by etcd timing out for a minute, one by a killed server's metrics, and three by readers that waited for 60 s, whose logs we did not examine.
The sixth was the known `ESTALE` of a rename whose earlier writes take 2 s. The sanitizers now have one worker for two cores.

Some simulated tests of slow links pass or fail with their seed: eleven more bytes in an inode record made one fsync take 2,115 ms instead of 1,982, against a limit of 2,000.
They are deterministic, but any change of a message can move them.

## Details of the design

These describe commit cb35149c.

### Scripts and suites

| Script under `scripts/` | Runs |
|---|---|
| `test.sh [PRESET [SUITE...]]` | The suites below. The presets are `test`, `asan` (with UBSan) and `tsan`. Sanitizers omit the marker `loads_library`, ASan runs a quarter of each seed sweep, and TSan omits the single-threaded simulator and its scenarios |
| `lint.sh` | clang-format, clang-tidy, ruff, mypy, and a check that some test disables each `SEAMFS_RULE`. clang-tidy skips the sources that have passed unchanged |
| `fuzz.sh` | Each fuzz target for 20 s |
| `package.sh` | All packages, [linked statically](portable-client.md), which `build/release` and `build/client` then remain. CI runs a survey with each client in a root file system that has only glibc 2.28 (`tests/packages/`) |

Each installs the Debian packages that it needs. `.ci/run` runs them all, and prints the exit status of each stage.
For quick iterations, `scripts/build.sh dev` builds `build/dev`, which `SEAMFS_BUILD_DIRECTORY` selects for pytest.

| Suite | Tests | Failure timeouts | Data |
|---|---|---|---|
| `ctest` | Unit tests, scenarios and the simulator | Production, in simulated time | |
| `functional` | pytest, on real processes. As root, several workers run, each in its own network namespace | 60 s, without demotion | tmpfs, except with the marker `real_disk` |
| `realtime` | The pytest marker `realtime`: pauses, partitions and slow servers. It needs its cores to itself | Production | Disk |

A cluster's fixture fails if a manager or server exits, or if a server is marked down or demoted, unless the test has killed it or has
called `allow_failures()`. That excuses one exit, and none after the node's restart. A manager's election and a client's session keep their production timeouts in all suites.
An expected failure is strict, and accepts only its known symptom.

The scripts start tests through `scripts/isolate.sh COMMAND`. It sets a new `TMPDIR`, which it keeps
only after a failure, and fails on a sanitizer report of any process. As root it also uses private
network, mount and PID namespaces, so no daemon or mount outlives the run. A ctest test times out
after 20 minutes, and a pytest test after 4, or 10 under a sanitizer. A sanitized worker needs up to 8 GB of memory.

| Directory under `tests/` | Contents |
|---|---|
| Named after a directory of `src/` | Unit and property tests |
| `simulation/runtime`, `simulation/disk`, `simulation/metadata` | Simulated time, network, disk and etcd |
| `simulation/cluster` | The production client, server and manager on those, with blocking calls for scripts |
| `scenarios` | Scripted interleavings on that cluster |
| `models` | Exhaustive searches of small models of the lease, lookup lease, suspension, repair and collection rules |
| `simulation/model` | The checker of recorded histories |
| `simulation/runner` | The randomized simulator |
| `simulation/scale` | Message counts at fleet size |
| `cluster` | Real processes, sockets, disks and mounts |
| `docs` | The links of this manual |
| `faults` | [Faults on real processes](../../docs/internals/fault-tests.md) under load, with a checker of their own |

`cluster/test_mount_differential.py` drives mounts through every call that moves bytes or reports a size,
and compares them with a model. CI runs seed 1, and `SEAMFS_SEEDS=1..50` selects others.

## The tests on 2 cores

`scripts/test.sh` passed in a fresh clone of cb35149c on two cores of a busy machine, in 72 minutes with a warm compiler cache: 1,958 C++ tests, and 968 Python tests with five expected failures.
