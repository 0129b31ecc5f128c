# What a run of the simulator does and checks

This describes commit cb35149c.

## The simulator

One seed determines a cluster, a workload, a schedule of faults and every delay. The production
`Client`, `StorageServer`, `LogStore` and `Manager` run in one thread on simulated time.

```sh
cmake --preset test && ninja -C build/test seamfs_simulator
build/test/bin/seamfs_simulator --seeds 1..100000 --jobs 24 --coverage
build/test/bin/seamfs_simulator --seed 504 --trace | less
```

A seed gives the same events for the same code and options. A failure names the bytes, the calls and
their times:

```
FAILED seed 2488: zeroed bytes: bytes [5120, 8192)
  hole returned by op8 client-0 session=1 read inode=2 handle=op3 [0, 12288) size=12288 from 0.653832 to 0.666192
  op12 client-1 session=2 write inode=2 handle=op6 [5120, 8192) from 0.653860 to 0.653886 (saved)
```

Add each seed that fails to `tests/simulation/runner/failed_seeds.txt`. ctest runs that file, seeds 1 to
500, a determinism check, and a search for a failing seed without each of the
[rules](../../docs/internals/architecture.md#rules) that `tests/simulation/runner/CMakeLists.txt` lists. A name such as `L3.order` is
one part of a rule, and `T1` is the freeze before a truncate. Seven searches need hundreds of seeds and run only with
`ctest -C long`; CI runs scripted scenarios without those rules.

At commit bde85a0, of 100,000 seeds from 30,000,001 on, two failed in the default mode and three in `--mode beyond`. None lost a
saved byte. Four pass now, and [the journal](../measurements/seed-sweeps.md#the-sweep-of-bde85a0) describes the fifth.

### A run

A cluster has 3 to 7 servers with 1 to 4 disks each, 3 managers, 2 to 4 clients and 1 to 7 groups. The seed also draws
latencies, clock drift, how long output waits for other events, the session and replacement timeouts, and the sizes of caches and segments.

1. Applications make some hundred calls on up to three files, several at once on each client. They
   write strided records (also as header and samples, late, or with a hint), sequential and overlapping
   ranges of 1 byte to 2 MiB, across chunk boundaries and above 2 TB. They append, lock, truncate,
   extend, unlink, query sizes, list extents, and read once, repeatedly, sequentially or when saved.
2. Meanwhile a random subset of the faults below is injected, overlapping each other.
3. The faults end, and every group and stripe set must have full redundancy within 120 s.
4. In 15% of runs a server, a manager or both now fail and stay away.
5. Every call must finish within 60 s, and a new client reads all files.
6. With everything restored, the replicas of each group must be equal, intact and free of deleted
   files. Two seeds in three write stripes, and each referenced one must have all its fragments, on
   distinct servers and with correct parity. Unreferenced ones must be gone after 15 s and two sweeps.
7. In 15% of runs the files are read again, after a power loss of the whole cluster from which one
   server does not return, or after the managers were started on old metadata. With stripes, 30% of
   runs instead destroy as many servers as there are parity fragments.

| Target | Faults |
|---|---|
| Server | Crash, crash loop, power loss, pause, isolation, all at once, addition, drain. Two members of a group at once while a third lags: in groups of four also for good, or with old or empty disks |
| Disk | Torn and lost writes at every stop; old, empty, failed, slow, hung or full disk; bit rot; loss and replacement, or addition, of one disk |
| Manager | Crash, power loss, pause, isolation, all three absent for up to 22 s for everybody or for one client |
| Metadata store | Outage, one manager cut off, timeouts with unknown outcome, stale reads |
| Client | Crash, power loss, pause, isolation, also beyond the hard timeout, eviction, disconnect with calls in progress |
| Network | Partition of a pair or of two random sets, clients cut from one server, managers cut off with a minority (all also one-way), split, reset, stall of single connections, long delays |
| Protocol step | A crash, pause, reset or stall at the moment a chosen type of message is sent |

Old disks, empty disks and bit rot affect one server at a time. The simulator acts as the operator
in three cases: it replaces a disk that has failed, it cancels the drains or adds a server if repair [has no free server and waits for a replaced disk](stripe-maintainer.md#repair), and it runs `accept-loss`, which must record no loss, in the
case under Limits in [replication](../../docs/internals/replication.md) and if bit rot costs a disk its identity while another
server stays away.

### Beyond the fault model

With `--mode beyond`, any number of servers restart during the workload: late, on blank disks, on old
copies or on disks that were removed earlier. A disk that no node can recognize as old is the only old one
at that time.
The simulator then mounts the disks that the status names, and every check below must hold.

40% of these runs then destroy any number of disks for good and run `accept-loss`. A record that a
remaining disk holds must be read back, any other must be right or fail with `EIO`, and writes must work.
ctest runs 300 seeds, and searches for a failure without each of `R6.identity`, `R6.version` and R8.

Every fourth seed instead makes the metadata store blank or old, or lets an earlier one return, while servers restart
late or on blank disks. An operator runs the [recovery](metadata-backup.md#details-of-the-design), and every saved file must then be whole.
In 40% of the recoveries the operator passes an old backup file, and in half of those the disks' backups are lost.
If a group has moved to blank disks that were all removed again, its records and the sizes of its files may fail with `EIO`.
So may those of a group that has kept one of four members, until a salvage.
A server may exit only after one has run on blank disks. The recovery may demand `--accept-loss` only then, or for a backup file
after an earlier recovery.
`--faults metadata_loss` runs only such seeds.

### Lost writers

With `--faults writer_loss`, some fragments stall, and all writers lose power at a random moment. Either two servers or, with `--racks`, a rack
are lost with them, and every saved byte must be read back. Or at most one server stops, and every referenced stripe must be complete after 8 s.

### Inode leases

With `--faults inode_leases`, clients instead rename, change, look up, query and lock four inodes, while clients and the leading manager are
paused, crashed, cut off or evicted. No call may miss a change that had completed, or that a completed call had seen, before it started.

### What is checked

Overlapping writes use different byte values, so each returned byte identifies its write.

### What it does not cover

TLS and framing, file I/O, RocksDB, etcd and its supervisor, FUSE and the C API are replaced or
absent, and there are no threads. Computation takes no simulated time, so it finds no overload, and
a process never pauses in the middle of an event. The tests in `tests/cluster` and each component's
own tests cover those parts.

## Message counts at fleet size

`seamfs_scale_simulator` runs a paced survey with 1,000 writers, 40 readers, 300 servers and 2,400
groups at 128,000 records/s, and prints the messages by type for start, idle time, load, a server's
power loss and a manager failover. `--help` lists the parameters. It writes 64 bytes of each
47,008-byte slot, so it omits the second flush and read of the 4.5% of records that cross a chunk
boundary. The default size takes about 10 minutes and 10 GB of memory.

With `--fault` it instead loses hosts or a rack, and prints the longest fsync, the worst 10 s and the rate of repair.
[The journal](../measurements/earlier-measurements.md#message-counts-at-fleet-size) has the counts of 0.1.0.
