# What the fault campaign checks and excuses

This describes commit cb35149c.

## Running a campaign

`tests/faults` records every call of several clients while faults are injected, and checks the
history against the guarantees. The checker was written from the documentation and the C
header, without reading the implementation. It needs only Python's standard library.

```sh
sudo tests/faults/campaign.py /tmp/campaign              # 300 faults on three clusters
sudo tests/faults/campaign.py /tmp/other --seeds 7 8 9   # other fault schedules
sudo tests/faults/campaign.py /tmp/upgrade --upgrade-from OLD/bin/seamfs   # it writes the first files
sudo tests/faults/campaign.py /tmp/full --fill-disks     # every round fills all disks for 16 s
```

The output directory must be new. It keeps the histories, `faults.jsonl`, the daemons' logs and
`result.json` for each seed. The exit status is 1 after any violation. The campaign uses `build/test`,
or `SEAMFS_BUILD_DIRECTORY`. A seed fixes the fault schedule, but not the
timing. `pytest` runs 30 faults if it is root, and the checker's self-tests on forged histories.

## Promises and checks

Each written byte depends on the write's ID and its file offset. Read buffers are poisoned, and the
log holds each result losslessly. Every byte of every read is checked. An append cannot know its offset,
so it repeats one 32-byte pattern, and the checker takes its offset from the final read.

| Promise | The checker rejects |
|---|---|
| P1, P3 | A byte older than a write whose fsync or close returned before the read began; a file that the final read cannot find or read to its end |
| P2, P8 | A byte that no write stored at that offset; zeros over a completed write without a truncate |
| P4 | A size, from stat, fstat or a short read, below the end of a saved write, of a `fallocate` or of the caller's own accepted write, unless a truncate explains it |
| P5 | A write that appears after a later write replaced it, or after a read found it missing |
| P6 | A byte older than a write that had returned, unless that write may have been lost by then |
| P7 | Loss of a write whose fsync or close succeeded; a successful fsync or close after an fsync that failed, except with `ENOSPC` |
| P10 | A link limited to 4 Mbit/s that `seamfs status` does not report within 90 s |
| `seamfs_pread_wait` returns saved bytes | A hole as zeros; a short result; bytes that are lost later |
| Batches equal single calls | The same as above, for each request; a wrong count of successes; overlapping writes out of order |
| Appends are atomic and saved on return | An append that is lost, split, repeated, overwritten, out of order or not at the offset that it returned; a hole before it; a read or size that misses it |
| `fcntl` locks exclude and survive failover | Conflicting locks that two live sessions hold at the same time |
| Namespace changes are durable and applied once | `ENOENT` or `EEXIST` in a chain of `mkdir`, `rename` and `rmdir`; a missing file |
| Replicas agree | Bytes that another client has read and that revert; concurrent writes that change order |
| Truncation is durable | Bytes or a size from before a completed truncate; a size that no call produced |
| Calls wait and do not fail | An error without an excusing fault |
| Service resumes without an operator | 90 s without a healthy status, three voting etcd members, or progress in every client thread; a daemon that exits by itself |

## Workload and faults

A cluster has six servers, three managers and five clients, two of them on mounts. Each has its own
network namespace. Settings are the defaults, except for `replacement_timeout_s = 8` and less memory
and fewer threads per server. Clients differ in rate by up to four times, and run eleven threads:

- interleaved 47,008-byte records, with single and batch calls;
- overlapping writes of 1 byte to 1.1 MiB, with single and batch calls;
- the same with truncates;
- the same with half of the writes above 128 KiB, so that stripes and inline bytes overwrite each other;
- the same around the chunk boundaries of [spans](spans.md#spans), so that one commit has several chunks;
- sequential and strided scans, which are read ahead, of records that all clients overwrite and truncate;
- appends of 32 bytes to 2.5 MiB through `O_APPEND`, `seamfs_append` and `RWF_APPEND`;
- reads and writes under blocking `fcntl` locks;
- directory changes;
- one client's reads around its own writes, which [cache holes and the end](tail-lease.md#a-writers-own-reads), while others change them;
- one client's `stat` and read of small files in directory order, which are prefetched, while others change them.

A round starts when the cluster is healthy and every client makes progress. It runs three server
faults, three control-plane faults and one client fault, in three concurrent sequences. Only the first
fault of a sequence damages a disk, so the others hit the recovery. Most faults last 0.1 to 2.5 s.

- A loaded machine causes demotions, so after a wait of 30 s they count as healthy. A server whose link the
  driver has slowed must still return within the 90 s. That fault starts only when no server is demoted.
- When several managers restart, one is up to 9 s late. With old disks, it has the only current etcd log.
- All three managers are isolated for 12 s, together or also from each other.
- Corruption stays latent: the only scrub follows the final read. It hits one server per cluster.
- A seed ends early and fails when a disk has no space for a copy of its data. Its history is still checked.

## Results

These runs of 0.3.0 had no violation. The campaigns used `--rate 30` on 32 shared cores, and each seed ran once.

| Run | Commit | Faults |
|---|---|---|
| Seeds 411 and 412 | 16ce613 | 209 |
| Seed 413, on a cluster that 0.2.0 wrote | 16ce613 | 72 |
| Seed 414, with `--fill-disks` | 16ce613 | 42 |
| Seed 415 | af45af1 | 61 |
| [Separate machines](../../docs/internals/fault-tests.md#on-separate-machines): 8 servers, 3 managers, 8 clients, 82,812 calls in 150 s | 27b7dc4 | 12: power losses, twice of all servers and managers, partitions, slow disks |

[The journal](../measurements/final-audit.md) has the details, and what earlier runs found.

The campaign does not cover:

- power loss, and hung or slow disks, because its disks are tmpfs;
- P9, because it stays within the fault model, and the throughput in P10;
- several disks per server, several stripe sets, and three parity fragments;
- two threads of one client on one file, or two clients on one directory entry;
- the order of the pieces within one append, and appends that the mount cannot trace;
- `flock`, `unlink`, `O_TRUNC`, `O_SYNC`, `hint_writes`, `SEEK_DATA`, attributes and eviction;
- whether a reservation keeps its space from other files;
- adding and draining servers, and `encrypt_payload = false`.

## Scripted scenarios

`tests/faults/scenarios.py` makes one call at a time, through the C API and mounts, so it excuses nothing. As root:

```
scripts/isolate.sh tests/faults/scenarios.py build/test read-ahead suspension --seed 7
```

| Scenario | Checks |
|---|---|
| `read-ahead` | Prefetched records are overwritten or truncated while their reader runs, is paused or is cut off, and servers fail |
| `suspension` | A writer that was cut off loses exactly the superseded bytes, and fsync fails only then, also after restarts and rebuilds |
| `full-disks` | Overwrites fail with `ENOSPC`, and a later fsync saves them |
| `seal`, `paused-seal` | A seal saves accepted writes and refuses others. Once it is lifted, a mount that was cut off or paused reads the new bytes |
| `trash` | Deleted, replaced and protected files are whole after rebuilds |

## Long outages

`tests/faults/outages.py` measures the slowest call of each kind on open files, through the C API and mounts,
while the managers are cut off, paused or killed, or two client machines are cut off. As root:

```
scripts/isolate.sh /usr/bin/python3 tests/faults/outages.py build/test isolated-managers 300
```
