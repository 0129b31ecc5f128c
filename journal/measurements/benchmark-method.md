# Details of the benchmark's method

[The manual](../../docs/benchmark.md) has the overview. These details matter when a figure is compared or reproduced.

## Workload

Record `k` of writer `w` is slot `k × writers + w` of the file, after a header of 3,600 bytes. The bytes
are pseudorandom and depend on the seed and the offset. The first 16 bytes of a record also encode its
write time and a check value. Reader `r` follows each writer with `w mod readers = r`, on one thread per
writer, with `seamfs_pread_wait_batch`. It allocates its buffers before the start, poisons them between
reads and checks each length.
At the end the file's size is checked.

| Option | Effect |
|---|---|
| `--bytes`, `--duration` | Amount to write. In a timed run each writer finishes its batch of 32 records, and the file's tail has holes. |
| `--rate` | Paces the writers to this many bytes a second in total. They catch up after a stall. |
| `--record-size`, `--file-header`, `--fsync-interval` | Default 47,008, 3,600 and 32 |
| `--split-writes` | The 240-byte trace header and the samples are separate writes. |
| `--channels N` | Each writer has N slots of every row, drawn once. |
| `--change-stride N` | The record size, and so the stride, changes after every N rows. |
| `--change-crew N` | After every N rows other writers are absent, an eighth on average, and the rows omit their slots. |
| `--backlog N` | Each writer misses N of every 4N records, and writes them between the others. Readers follow its order. |
| `--corrections N` | After every N records a writer rewrites a random earlier one, with the same bytes. They count as saved. |
| `--sort` | Each of a reader's `--threads` threads verifies a row, writes its records to `FILE.sorted` in the order of writers, and calls fsync. That file is verified after the run. The report gains `sorted_gb_per_second`. |
| `--random-slots` | A writer has other slots in every row, so its writes have no pattern. |
| `--batch-writes` | Up to 32 records are one call of `seamfs_pwrite_batch`. |
| `--shots N` | All writers create and write N files in turn. Writer 0 presizes each with `ftruncate`, and it is removed once verified. |
| `--random-sizes` | Records have 1/8 to 15/8 of the record size, without a stride. |
| `--uneven R` | Speeds and record counts fall geometrically, from the first writer to 1/R at the last. A slow writer idles for a multiple of its last fsync interval, so with `--bytes` the run ends with few writers active. Use `--duration`. |
| `--rewrite-header` | Every writer rewrites the file header before each fsync. |
| `--files N` | Writer `w` writes to file `w mod N`. |
| `--file-per-writer` | The sequential reference: one file for each writer, and 1 MiB records |
| `--poll` | Readers poll ahead with plain `pread`, every `--poll-interval` ms, until the record has no hole. |
| `--serial ORDER` | Each reader has one thread and reads one record per call, from its writers in turn: `writers` as above, `adjacent` a block of adjacent writers, `file` whole rows in file order. The call is `seamfs_pread_wait`, or `pread` with `--poll`, `--mount` or `--verify`. |
| `--mount DIRECTORY` | Writers, then readers, take the mounts in turn. Readers poll. Any file system works. |
| `--timeout` | A record that stays incomplete for this many seconds (60) is an error. |
| `--file`, `--seed`, `--keep`, `--cache-size` | The seed defaults to a hash of the file name. |

## Verifying and cold reads

`--verify` reads an existing file. Repeat the options that determined its contents (`--help` lists them).
Each reader has `--threads` threads. By default they gather `--batch` records of one writer in a call.
With `--sequential` they read that many adjacent records in one `pread`.

For a crash test, `--saved-log` records in a local file how many records each writer has saved. With
`--verify`, only those are checked, and the size only as a lower bound.

```sh
seamfs bench survey client.toml --writers 40 --file crash --keep --duration 600 --saved-log saved.txt
# Kill the cluster and the benchmark, then restart the cluster.
seamfs bench survey client.toml --writers 40 --file crash --verify --duration 600 --saved-log saved.txt
```

## Uneven servers

`bench/uneven_fleet.py PROGRAM DIRECTORY` fills 20 local servers, four of which stall most of the time, until `df` would show 5% free.
It prints the rate, the fsync latency and the spread of the disks' fill. `--control` stalls none.

## Irregular acquisition

`bench/irregular.py PROGRAM DIRECTORY` runs backlogs, corrections, changing crews, random slots and sizes, sorting and shots between regular surveys on 16 local servers.
It prints each one's share of their rate, its CPU time, lease round trips and commits. `--mounts N` uses mounts.

## CPU cost

`bench/cpu_cost.py PROGRAM DIRECTORY -- OPTIONS` starts a local cluster in `DIRECTORY`, runs surveys and
prints core-seconds per saved GB for writers, readers and servers, and TCP segments per record. The `seamfs` program, and so every node
of the benchmark, uses jemalloc; `libseamfs.so` uses its application's allocator.

`bench/core_scaling.py PROGRAM_DIRECTORY DIRECTORY` loads one server that has eight disks (`--disks`) with a survey's fragments, on 2 to 16 cores.

`bench/reconnect_storm.py PROGRAM_DIRECTORY --writers N` starts N paced writers at once, and restarts a server, the leading manager and all
servers under them. It prints the time until the first records are saved, the longest saves and the number of new sockets.

## The index alone

`index_load CLUSTER_FILE`, in the build's `bin` directory, commits and looks up the references of 1,000 writers and 100 readers without their bytes.
Its file is unreadable, so use a cluster without other data. `--slices` and `--slice` divide the nodes among machines, and `--batches` sets the file's size.
`bench/index_scaling.py` runs it on a new local cluster, and prints the CPU time of the busiest server and the duration of `seamfs holes`.

`bench/disk_rate.py survey|single DIRECTORY PROGRAM...` alternates fio with six servers, or one target, of each program on the disk of `DIRECTORY`.

## Report

| Field | Meaning |
|---|---|
| `saved_gb_per_second` | Record bytes confirmed by fsync, over the time from the start to the last fsync |
| `steady_gb_per_second`, `worst_second_gb` | Mean and minimum of the whole seconds before the first writer finished |
| `write_latency_ms`, `fsync_latency_ms` | Of each call. Quantiles are rounded up by at most 3.2%. |
| `write_to_read_latency_ms` | From just before `write` until a reader has verified the record's batch. A batch reaches up to 30 ms ahead of its writer. |
| `lease_round_trips_per_record`, `revokes_per_record`, `callbacks_per_record` | Not available through mounts |
| `steady_lease_round_trips_per_record`, `steady_write_latency_ms` | Without each writer's first 16 records |
| `startup_seconds` | Time until every node had connected and opened the file, plus the longest first write |
| `cpu_seconds`, `peak_rss_mib` | Of the benchmark's processes, with generating and verifying, without mount daemons. CPU time counts from the start. |
| `raw` | JSON only: counters, histograms and bytes by second. `stamp_digest` changes if a record was rewritten between two runs of `--verify`. |
