# Measurements of 0.2.0

These figures were in the manual of 0.2.0. They describe the commits that they name, not the current code.

## One machine

Six servers, all clients and one virtual disk share an otherwise idle 32-vCPU AMD EPYC guest with Linux 6.18 and
without AVX-512. Settings are its defaults: stripes of 4 + 2, durable, encrypted, no hints. Writers call fsync every
32 records and readers verify every byte. Each cell lists runs of commit `6fc2f57` in order. Where 0.1.0 is given,
the two alternated. No run had a wrong byte or an error.

```sh
sudo mount -t tmpfs -o huge=always,size=100G tmpfs /mnt
sudo bench/one_machine.py cpu /mnt --gigabytes 16 --rotation 0    # then 1 and 2
sudo bench/one_machine.py cores /mnt --gigabytes 8
sudo build/release/bin/byte_roofline /mnt
sudo bench/one_machine.py disk /var/tmp --gigabytes 4 --rotation 0
sudo bench/one_machine.py degraded /var/tmp --gigabytes 4
sudo bench/one_machine.py latency /var/tmp
sudo bench/one_machine.py peers /var/tmp --peer-scripts DIRECTORY --peers cephfs-lazyio --rotation 0
```

### Without the disk (tmpfs)

400 writers and 40 readers save 16 GB into recycled segments. CPU time is the limit
([details](../decisions/stripe-byte-path.md)). The servers' share includes the clients' TLS handshakes.

| | 0.2.0 | 0.1.0 |
|---|---|---|
| Saved GB/s | 2.39, 2.49, 2.56 | 1.89, 2.08, 1.78 |
| Core-seconds per saved GB, servers | 5.8, 5.7, 5.7 | 10.7, 9.7, 11.0 |
| The same, writers and readers | 5.2, 5.2, 5.2 | 4.6, 4.3, 4.9 |
| From write to a verified read on another node, p99, s | 1.6, 1.5, 1.2 | 1.0, 1.2, 1.6 |
| Saved GB/s with 100 writers | 2.29, 2.43, 2.51 | |
| Saved GB/s with 1,000 writers | 2.09, 2.10, 2.18 | |
| `byte_roofline`, GB/s: only copies, checksums, coding, encryption and file writes | 6.09, 5.71, 6.54 | |

Paced to 70% of that rate, through the C API. "Steady" leaves out each writer's first 16 records. The writers
compete with the servers for cores.

| | p50 | p99 |
|---|---|---|
| Steady `write`, µs | 35, 34, 34 | 1,210, 967, 1,050 |
| fsync, ms | 50, 54, 57 | 117, 168, 120 |
| From write to a verified read, ms | 164, 180, 189 | 587, 688, 654 |

Four pinned servers with four data directories each (2 + 2), and 48 writers on 12 other cores, without readers:

| Cores of each server | Saved GB/s |
|---|---|
| 2 | 1.96, 1.95, 1.99 |
| 5; the writers' cores are then 80% busy | 2.92, 2.80, 2.97 |

### The survey against the disk

The disk is throttled to 0.4 to 0.6 GB/s after about 13 GB of new blocks ([details](disk-throttle.md)).
These surveys of 4 GB end before that, so they are not sustained rates. The device gets 1.53 bytes per saved byte.

| | GB/s | Ratio |
|---|---|---|
| Survey, 400 writers and 40 readers, saved | 1.53, 1.56, 1.65 | 0.51, 0.56, 0.64 of fio's writes ÷ 1.5 |
| 40 writers with a file each and 1 MiB writes, 4 readers | 1.63, 1.65, 1.62 | 1.06, 1.06, 0.98 of the survey |
| Cold sequential read, 8 readers | 1.78, 1.79, 1.79 | 0.42, 0.42, 0.43 of fio's sequential 1 MiB reads |
| Cold batched gathers, 8 readers | 3.05, 3.15, 2.54 | 1.58, 1.53, 1.19 of fio's random 48 KiB reads |

In one run, two of the six servers were killed at once. The next read of the file took about a minute. After
that, gathers ran at 0.82 of the healthy rate and sequential reads at 0.60.

### Writes too small for a stripe

On disk, without readers. Records have 47,008 bytes unless stated.

| | 0.2.0 | 0.1.0 |
|---|---|---|
| One writer, fsync of each record, p50, ms | 1.25, 1.15, 1.18 | 1.03, 1.11, 1.15 |
| The same, p99 | 3.5, 3.4, 3.1 | 1.8, 1.9, 2.0 |
| 16 writers, fsync of each record, MB/s | 253, 270, 260 | 223, 277, 252 |
| 16 writers, records of 1,000 bytes, MB/s | 135, 138, 143 | 149, 163, 151 |

### Against CephFS

16 writers on FUSE mounts, for 30 s on disk, alternately. Each system has six storage daemons. CephFS has three
replicas and no readers, because LazyIO is not coherent. SeamFS writes enough to meet the disk's throttle.

| | Saved MB/s |
|---|---|
| SeamFS, with 2 polling readers, which are 0.20 and 0.26 s behind at p99 | 484, 514 |
| CephFS 16.2 with LazyIO | 192, 157 |

### Against the first code with spans

On an idle 32-vCPU machine with 16 servers on tmpfs, 400 writers and 40 readers saved 16 GB at 2.47, 2.59 and 2.65 GB/s with 0.2.0,
and at 3.13, 3.14 and 2.99 with spans, alternately (the second survey of `bench/cpu_cost.py`, with the server count raised).

## Collection

In 30 minutes of `bench/churn.py` (version 0.2.0, 6 servers, tmpfs, 50 MB/s), stored bytes were within 1.2 times the live bytes and
their parity in 90% of the samples after the first five minutes, and at most 1.48 times. Server memory grew by 2% in
the last ten minutes.

## Fault campaign

Commit 7edaba5, built with `-O1`, ran seeds 1 to 4 at once on a loaded machine. Seed 4 began on a cluster that
0.1.0 wrote. There was no violation in 288 faults, 218 of them within 1 s of a saved write.

| Checked | Count |
|---|---|
| Saved writes; reads | 5.7 GB; 11.6 GB |
| Writes in batches; appends; truncates; locks; renames | 12,554; 12,441; 1,073; 6,218; 13,513 |
| Fragments written | At least 8.7 GB. Every saved byte in a 4 + 2 stripe would make 8.6 GB; narrower and rewritten stripes add to that |
| Fragments rebuilt; replicated chunks repaired | At least 5,790; 39 |

| Fault | Server | Manager | etcd member | Client | Client, 12 s |
|---|---|---|---|---|---|
| Kill | 24 | 9 | 10 | 6 | |
| Pause | 24 | 11 | 12 | 9 | 7 |
| Partition (a manager's includes its etcd member) | 24 | 11, and 6 of all three | | 9 | 5 |
| One-way partition | 24 | 11 | | 8 | 4 |
| Kill of two (managers with their members) | 4 | 8, and 7 for 12 s | | | |
| Old disk | 4 | | 5 | | |
| Empty disk | 4 | | 6 | | |
| Corrupt segments, corrupt index, full disk, slow link, absence until replaced | 4 each | | | | |

The other 16 were full restarts, 4 of each kind: plain, with one server missing, and with old or with empty
disks on one server and one etcd member.

No fsync failed in that run. Seeds 5, 6 and 8 on commit 8575280 exercised P7 with 20 failed fsyncs, and had
no violation in 113 faults.
