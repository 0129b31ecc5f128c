# Tests of the known issues, and smaller inefficiencies

[The known issues](../../../docs/known-issues.md) list every loss, wrong answer and stall. This file has what only a developer needs, as of cb35149c.

## Tests

A named test is a strict expected failure, unless its limit is stated. The other issues have no test.

| Trigger | Effect | Test |
|---|---|---|
| A writer waits for its reader beside a much faster stream of new writes to the same file | Each wait takes a batch | `WriterThatWaitsBesideAFasterStreamKeepsItsRate` |
| `recover` uses a backup that lacks any revision | The whole trash moves to `lost+found` | `RecoveryFromALaggingBackupKeepsTheTrash` |
| A daemon thread stays in a call of a `TextIOWrapper` at the exit, or during `Client.close()` | Its text is lost, or unsaved when the wrapper is `closed`. The text is then only on the thread's C stack | `test_exit_saves_the_text_that_a_slow_daemon_thread_holds`, `test_wrapper_is_closed_only_after_an_overlapping_flush` |
| Ctrl-C during the append of nested buffers | It is repeated | `test_interrupted_append_of_nested_buffers_is_stored_once` |
| A write is killed behind another blocked write of its mount and file | It ends only with that one. It waits for the kernel's inode lock, which no signal interrupts, and which extending writes and appends take even with `FOPEN_PARALLEL_DIRECT_WRITES` | `test_killed_write_ends_behind_a_blocked_write`, not strict |
| The names of a file exceed 32 KiB together | `EMLINK`. The inode's record lists them, and 1,000 of the longest would make it and each read of it eight times as large | `test_file_takes_200_names_of_255_bytes` |
| The kernel shortens an append of `io_submit` | The thread's next append is taken for its rest | None. Protecting the buffer after the first piece, as for `write`, did not shorten the call |
| A server is demoted under small writes that load the disks to 60% | The other primaries have uneven shares, and fsync's p99 is up to four times the healthy one | `SlowResourceTest` allows 300 ms |
| Asynchronous reads, splices and mappings after another node's growth | They can end at a stale size until the [next refresh](../../../docs/mount.md) | `test_sendfile_sees_remote_growth` |
| The path from one primary to one client carries 500 kbit/s or less | That client's reads take minutes, because only a broken path is bypassed | `SlowPathFromOnePrimaryIsBypassed` |
| A paused manager resumes just as an old and a lagging etcd member have formed a quorum | In about one run of 100, etcd did not start again | `test_only_current_etcd_member_starts_with_its_removal_in_its_log` |
| Two old etcd disks complete an interrupted cold start | The real ones are kept, but service is refused until `recover` | `RecoversAfterOldDisksCommitAnAbandonedSkip` |
| Damage in etcd revives the entry of a renamed file | A listing shows the old name | `ListingOmitsTheOldNameBeforeAnyCallUsesIt` |
| Two managers refuse service or wait 10 minutes for servers while the third is off | The third cannot replace either of them until it has run beside both | `RemovedMemberReplacesAnotherOne` |
| No unreserved space is left, the managers are absent, and many small reserved files are written without stripes | `ENOSPC` until the managers return | `ManySmallReservationsHoldWithoutManagers` |

## Outages and space, found in 0.4.0

Testers (models) showed these on 0.4.0, with real processes. Each test asserts the correct behaviour, and marks that one assertion:
`EXPECT_KNOWN_FAILURE` in `tests/scenarios`, and `expect_known_issue` in `tests/cluster`. "Not strict" marks a test whose issue a stall of the machine can hide.
Each was also run once without its trigger, and then met that assertion, except the two marked "no control".

| Issue | Test, or why it has none |
|---|---|
| A manager that cannot connect out blocks etcd's start | `test_etcd_starts_beside_a_manager_that_cannot_connect`, not strict |
| A hung etcd disk does the same | None. An aborted run would leave a frozen file system behind. The previous test reaches the same wait in `decide_cold_start` |
| A rejoining etcd member hangs in its discovery | `test_member_rejoins_although_a_second_peer_freezes`, not strict |
| Dead clients are not fenced after a full restart | `ManyDeadClientsAreFencedAfterAFullRestart` |
| Late records in reverse order stall a survey | None. It takes 100 writers, 16 servers and gigabytes, and shows only as CPU time |
| A writer's large packets are dropped | `WriterWhoseLargeMessagesAreDroppedBlocksNoOtherNode` |
| A reader without descriptors blocks writers | `test_reader_without_descriptors_blocks_no_writer`, not strict |
| A waiting group blocks the fence of a dead client | `DeadClientBlocksNoWriteOfAnotherGroup` |
| A waiting group blocks measurements | `CheckedSealOfAnotherGroupsFileEnds`. `quota set` and `survey create` use the same `measure_files` |
| Setting times hangs on full disks | `RefusedBytesTest.ChangeOfTheModificationTimeEnds`. It omits the mount, whose open handle then keeps the deleted file |
| Seeks, reads and appends hang on full disks | `RefusedBytesTest.ListingOfASeekEnds`, `ReadOfAHoleEnds` and `AppendEnds` (no control). They omit the mount's truncate behind a killed caller |
| A server cannot start on a full disk | `test_server_starts_on_a_disk_that_another_program_has_filled` |
| Clients use up a server's descriptors | `test_server_survives_more_clients_than_descriptors`, not strict |
| Large replies are dropped | `test_client_bypasses_a_path_that_drops_large_replies`, not strict |
| A firewall resets the connections to the leader | `test_client_bypasses_a_firewall_that_resets_its_leader_connections`, not strict |
| An append repeats on a slow link | `AppendAcrossTwoGroupsEndsOnASlowLink` |
| The growth to five managers stalls without an old one | `test_etcd_starts_without_one_old_manager_during_growth` |
| Status misses a new etcd member | `test_status_reports_a_new_member_that_cannot_start` |
| Standby managers' certificates expire unnoticed | `test_status_warns_of_the_certificates_of_standby_managers` |
| A waiting manager keeps its expired certificate | `test_renewal_of_expired_certificates_ends_the_wait_for_a_quorum` |
| A chunk's copy or a batch of flushes exceeds the largest frame | None for either. They take one and two million extents, and the simulated network aborts at such a frame |
| Pending truncations saturate the manager | None. It takes 4,000 files, and shows only as CPU time |
| Small records delay other files | None. It takes 600 MB of 240-byte records on five saturated cores |
| DNS delays a failover | None. It needs a private resolver and the production timeouts for 40 s |
| The report of 8,192 groups is too large | `ReportsOfManyDegradedGroupsFitIntoAManagerRequest` (no control) |
| A group's tail retains whole frames | None. It shows as hundreds of MiB of a process's memory, after a minute of writes |
| `unlink` in a deep tree | None. It takes 20,000 directories, and shows only as a duration |
| A reserved file waits for the slowest backup | `WriteToAReservedFileDoesNotWaitForTheSlowestBackup` |
| A seek for data fails in a repaired file | `test_seek_finds_the_data_of_a_repaired_file` |
| A rebuild stalls on unequal servers | `LargeServerIsRebuiltBesideFullSmallOnes` |
| A slow survey exhausts its reservation | `SlowSurveyOfSingleRecordsFitsIntoItsReservation`. It forces narrow stripes with `min_stripe_bytes`, because no simulated primary is busy |
| Added servers get no data | `SecondServersOfRacksGetStoredData` |
| A rebuild stalls in a retired set | `ServerOfAFullRetiredSetIsRebuilt` |
| A new primary forgets narrow stripes | `NewPrimaryMergesTheNarrowStripesOfItsPredecessor` |
| Groups keep three members after the upgrade | None. It needs ten nearly full servers that 0.3.0 has written |
| The next survey fails after a deletion | `NextSurveyGetsTheSpaceOfADeletedOne` |
| One full disk of four stalls `fsync` | `OverwritesBesideOneFullDiskStallNoSurvey` |
| A waiting group keeps the trash | `TrashIsPurgedForWritesOfOtherGroups` |
| The trash is not free while a server is down | `TrashIsFreeSpaceWhileAServerIsDown` |
| A quota leaks at each `open` | `WriteThatDirectlyFollowsAnOpenObeysTheQuota` |

## Space and copies

| Trigger | Effect |
|---|---|
| A primary changes within 30 s of writes in batches of 128 to 360 KiB, or of small writes to an overloaded group | Their narrow stripes are not merged, and keep 1.4 to 4 bytes for each byte |
| A primary changes while a large file gets small writes | The last 30 s of them stay replicated until a scan of its group reaches them, at 128 MiB of the file a second |
| A server has been down since the upgrade to 0.4.0 | Overwrites of old files without spans free no space until it returns or is replaced |
| A followed file is saved in small writes by few nodes | Its chunks can be copied twice, because their conversion to stripes counts as a change |

## Scale

| Trigger | Effect |
|---|---|
| A server keeps running while it is cut off during millions of scattered deletions | Its disks pause for seconds when it returns |
| Single records are read at random from a large file with a cold index | Each lookup decodes a [packed block](../../../docs/internals/storage.md), about 0.5 ms of CPU |
| 400 unpaced writers on 128 servers whose links are busy | Commits queue behind fragments, and take [11 ms instead of 4](../../decisions/commit-latency.md). Once even fill makes the primaries take their share of fragments, they take about 16 ms |
| A primary is lost together with the leading manager | Its groups stall for [2 to 2.3 s](../../decisions/rack-slots.md#faults-under-a-survey) in the simulator, and longer if etcd elects a leader too |
| Two of up to nine servers are lost at once; or two of 16, or one of four racks, under stripes from before 0.4.0 | Those stripes are rewritten as narrower ones |
| Two servers or a rack are lost while a stripe has duplicates in its spare slots, as in the seconds after a resend | That stripe is rewritten |
| Hosts with stored stripes get rack labels | Stripes that are wider than the count of racks are rewritten. A lost rack is covered once `seamfs status` is healthy again |
| From 40 disks on, racks differ much in size | Six can store more than 1.6 bytes for each byte: a calculated 1.63 for 10, 10, 10, 10, 2 and 2 hosts |
| No manager leads, and a standby loses power, restarts and leads within 20 s | Nodes that had connected to it wait up to 20 s on the dead connection, and so do failovers. Simulator seed 910402 |
| A server is lost whose stripes are from before 0.4.0, or from before the cluster grew to 40 disks | Only the 20 to 39 members of their set rebuild them |
| One of 80 or 120 simulated servers is lost under a survey | Its [short repair](../../decisions/repair-in-partial-sums.md#from-20-to-120-servers) gets 1/33 to 1/35 of the free link capacity, against 1/20 on 20 servers |
| A scrub reads records of about 500 bytes | It is limited by the CPU, at 46 to 104 µs for each record in a build with `-O1` |
| Many writers call fsync after every record | Their bytes pass through the file's primaries, so more servers help little. They save [0.1 to 0.5](../../decisions/small-writes.md#measurements) of the regular survey's rate |
| Two servers are lost under a survey on noisy machines | Repair wrote [a quarter of its aim](../../measurements/where-the-time-goes.md#84aeef68-half-of-the-survey-paced-with-overlapping-sets-and-partial-sums), and had not ended with the survey |
| A server restarts | Its groups compare one page of each file. They list every chunk of a file that is older than 0.4.0, or that changed before their primary's own start |
| A server restarts, and a file is older than 0.4.0, has a lost or retained stripe, or has stripes that are being collected or widened | Its stripe sets read the index row of every fragment of that file |
| One server's link is slow during a repair, but does not stall | It is not demoted, and [the repair takes](../../decisions/repair-in-partial-sums.md#a-slow-holder) 2.6 times as long at a quarter of the link's rate |
| A set has several members in one failure domain, and gets a new coordinator or an unfinished repair is interrupted | It lists all its fragments once |
| A file was written before 0.4.0 | Its index is not packed |
| One group of a file has no primary | Bands from 1 GiB on that nobody has used wait for it, also in other groups' columns. If it is the file's first group, so do all bands that a client has not used |
| Every group of a file has lost a band's record, and a client that does not know the band uses it first | The band fails with `EIO` on the clients that kept the file open, and their unsaved writes in it are lost. If a disk then returns and only some groups continue from it, the band fails on all clients |
| Records without a pattern, or a stride that changes every few rows | Each `pwrite` waits for a lease. They save [about half](../../decisions/irregular-acquisition.md#results) of the survey's rate. Use `seamfs_pwrite_batch` |
| A fifth of the writes correct old records, each shot of 32 rows has its own file, or readers sort through a mount | The same measurement gave 0.4 to 0.8 of the survey's rate for the first two, and 0.17 for the last |
| A client reads in a band before its writers approach it, even with a read-only certificate | The band gets spans, or the previous band's stride, for good. Its record is stored on full disks too |
| A client pauses across an accepted loss while it decides a band | That band fails with `EIO` on all clients |
| A writer dies before a stripe's last fragment, while fewer [slots](../../../docs/internals/stripes.md) run than the stripe has fragments | The stripe stays one fragment short until the missing member returns or is out |
| Uneven servers in a cluster with two parity fragments, by default up to six failure domains | Each fsync waits for all fragments, and only balancing fills a server that is four times as slow |
| A disk stalls under many writers | Beyond its limit of pending bytes, the server buffers what each writer had credit for: up to 8 MiB of fragments and 16 MiB of requests |
| A server with several disks is limited by its CPUs | Each frame passes between two threads. With 8 disks on 2 cores, it stores [10% less](../../measurements/cpu-per-byte.md#against-030) than 0.3.0 |
| Clients and servers share one machine's CPUs | A survey is no faster than with 0.3.0, and its servers need [about a fifth more CPU](../../measurements/cpu-per-byte.md#against-030) for each byte |
| Thousands of clients start at once | Each pair of a client and a server costs two TLS handshakes. 4,000 writers on one busy machine needed 51 s for their first records |
| All servers restart under hundreds of clients, and their CPUs are saturated | A server whose handshakes queue for over 15 s is marked down. With 12 servers on two cores, fsync took up to 38 s |
